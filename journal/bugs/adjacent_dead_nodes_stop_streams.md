# Five dead nodes of a range stopped its streams during an outage of metadata

**Found by** a model-run check of the fix for [dead_nodes_stop_streams_without_metadata](dead_nodes_stop_streams_without_metadata.md). No release had it.

**Symptom.** With 5 of 72 nodes dead, none of which had a fragment, streams got 503 once metadata had stopped.

**Cause.** A delete needed only 5 nodes of a range, however large the cluster, so a reader could miss only 4.

**Fix.** The write quorum grows with the cluster: [all but 27 of up to 52 nodes](takedown_quorums_can_be_disjoint.md). A reader needs 36 of those, or all but 4 of the cluster.
Streams survive 4 unreachable nodes in a cluster of up to 40, and from 52 on any 16 of their range. By calculation, 5% of dead nodes stop under one video in 10^9, against 2% before.

**Test.** `TestEvidenceSurvivesAdjacentDeadNodes`, and the script.

**Cost.** That of the write quorum. By calculation, 0.2% of the deletes get 503 with a third of a large cluster down.

**What failed.** Serving whenever 8 of the video's own servers answer contradicts takedowns. A gateway that reaches only those 8 cannot tell whether all else is dead, or has acknowledged a delete behind a partition.
Every delete would need 5 of the 12. One during a rebuild does not know them, so it would need all but 7 nodes of the cluster, and a video that has lost 8 servers could never be deleted.
Likewise, where any 5 nodes suffice for a delete, as with up to 32, a gateway that misses 5 must refuse.
