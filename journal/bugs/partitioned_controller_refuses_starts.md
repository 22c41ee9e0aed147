# A controller that missed half of the storage nodes made gateways refuse starts

**Found by** a model-run check of request histories.

**Symptom.** With the leader cut off from 8 of 16 half-idle nodes, 28 of 150 starts got 503, although the standby reached all nodes.

**Cause.** The plan's budget omitted those nodes, and the leader resigned only when it missed more than half.

**Fix.** It resigns when it misses at least a quarter of the nodes and a standby under half as many. The standby also probes nodes that the leader reaches, so that two controllers on opposite sides of a partition do not resign in turn.

**Test.** `TestLeaderWithoutHalfOfTheNodesResignsOnlyForABetterStandby`.

**Cost.** Up to 16 probes a second from each standby while a quarter of the nodes is down.

**Limit.** Below a quarter, or without a better standby, the budget still omits the nodes that the leader cannot reach.
