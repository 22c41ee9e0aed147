# A controller that missed half of the storage nodes made gateways refuse starts

**Found by** a model-run check of request histories.

**Symptom.** With the leader cut off from 8 of 16 half-idle nodes, 28 of 150 starts got 503. After a first fix, a leader without a standby still refused 34, and 21 if it missed 6 nodes.

**Cause.** The plan's budget omitted those nodes, although the gateways read from them.

**Fix.** The leader asks the gateways about the nodes that it misses. One that has answered a gateway within 3 s, and that no gateway suspects, is up in the plan, with the highest load that they have seen.
It gets no new copies. Both trials then refused nothing (one run each).

The leader also resigns when it misses at least a quarter of the nodes and a standby under half as many. The standby probes nodes that the leader reaches too, so that two controllers on opposite sides of a partition do not resign in turn.

**Test.** `TestNodeThatOnlyTheGatewaysReachIsUpInThePlan`, `TestLeaderWithoutHalfOfTheNodesResignsOnlyForABetterStandby`.

**Cost.** A field in the gateways' polls and one in their reports. While a gateway of v0.6.0 reports, such nodes stay down in the plan. Up to 16 probes a second from each standby while a quarter of the nodes is down.

**What failed.** Resigning alone did not help below a quarter of the nodes, or without a better standby.
