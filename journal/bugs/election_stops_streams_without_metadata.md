# An election or a restart stopped the streams of a gateway without metadata

**Found by** a model-run check of the core. No release had it.

**Symptom.** With 21,000 remembered deletes and all nodes up, streams got 503 from a controller's restart until metadata returned. So they did after one node's restart beside 4 dead ones.

**Cause.** A node kept its last 20,000 removals only in memory. A restart lost them, and the markers that a new leader repeats displaced them. Once such nodes broke the quorum, none counted again.

**Fix.** Repeated markers are no recent removals. When a gateway asks for the time before a node's start, the node reads its logs once, if all are present and intact.
It selects by the removals' orders, which follow the cluster's time.

**Test.** `TestRepeatedMarkersDisplaceNoRecentRemoval` and `TestRestartedNodeListsTheRemovalsOfIntactLogs`.

**Cost.** One scan of the logs, and about 2 MB on a node that restarted in an outage. A node with a failed or new disk, or a damaged log, still cannot answer for the time before its start.

**What failed.** `WrittenAt` is the node's own clock, so a correction at its boot could hide a delete.
