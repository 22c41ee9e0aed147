# Five dead nodes anywhere stopped all streams during an outage of metadata

**Found by** a model-run check of the fix for [deleted_video_in_outages](deleted_video_in_outages.md). No release had it.

**Symptom.** With 5 of 72 storage nodes dead, all 24 streams got 503 once metadata had stopped. Of 1,800 nodes, more than 4 are always down.

**Cause.** Any 5 nodes could hold a delete's markers, so a gateway needed all but 4 nodes of the whole cluster.

**Fix.** Both quorums are limited to a range of the ring, for each of 1,024 partitions of the video IDs. A removal needs 5 of the next 24 active nodes, and evidence all but 4 of the next 32.
A range that would omit at most 8 nodes is the whole ring: without that rule, two tests of the rebuild could no longer delete with 5 of 26 nodes. [A later fix](takedown_quorums_can_be_disjoint.md) replaced these ranges.

**Test.** `TestLargeClusterHasEvidenceWithDeadNodes` and `TestRemovalAndEvidenceExcludeEachOtherInANetworkPartition` in `takedown`.

**Cost.** A delete takes effect but gets 503 while 20 of its 24 nodes are unreachable. Without metadata, a video's streams still stop if 5 of its 32 nodes are down: by calculation,
0.002% of the videos with 1% of the nodes down, 2% with 5%, and nearly all with a third. The quorums need not intersect if the deleting gateway runs v0.6.0, or if more than 8 of
the 32 nodes left its ring after the reader's cut. The reader still polls every node, so it then misses the delete only if it reaches no holder of the marker.
