# A deleted video was served for as long as an outage lasted

**Found by** a model-run check of leads. The manual listed both cases as exceptions.

**Symptom.** A gateway that was cut off from metadata served a deleted video for all 180 s of the check. So did nginx from its cache, once all gateways had stopped.

**Cause.** Both took the absence of news for permission.

**Fix.** A gateway serves an open version only on evidence under 8 s old: a poll of a complete catalog, or of the storage nodes' recent removal markers (`control.ListRemovals`).
A delete is acknowledged once any 5 nodes have its marker, so a poll needs all nodes but 4, as a rebuild does. Nodes that joined after the cut count as unread, by the rosters of the others.
A node lists its removals from memory and says how far back that reaches, so no disk and no wall clock is involved. A reported removal gives 404 and is forgotten when the catalog is back,
because a rebuild may undo a delete that was never acknowledged. It first gave 503, which the history checker reported for a gateway whose partition had ended. A node of v0.6.0 counts as read, so that streams survive an outage during an upgrade.

A quorum of 8 of the 12 homes or witnesses was rejected: deletes would fail while 8 of those are down, and moves and new nodes change both sets without the reader's knowledge.

nginx fails closed, and its check of tokens is optional. A cached authorization does not show whether a delete followed it before the outage began.

**Test.** `TestGatewayWithoutMetadataServesOnlyOnEvidence` in `test/cluster`, `takedown/marker_poller_test.go`, and `testProxyWithoutGateway` in `test/operations`. `test/faults` no longer excuses any gateway.

**Cost.** Streams stop if metadata is unavailable and more than 4 storage nodes are unreachable. Counting those of the whole cluster [was a regression](dead_nodes_stop_streams_without_metadata.md). During an outage each gateway calls each storage node every second.
nginx serves no segments without a gateway. A node that is undrained after the cut is read if it answers, but is not awaited.
