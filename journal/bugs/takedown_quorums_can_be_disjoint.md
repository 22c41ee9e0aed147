# A delete's quorum and a gateway's could be disjoint

**Found by** a model-run reading of the fix for [dead_nodes_stop_streams_without_metadata](dead_nodes_stop_streams_without_metadata.md). No release had it.

**Symptom.** A gateway without metadata had evidence for a video whose delete was acknowledged.

**Cause.** Each side took the range from its own registry. The writer's moved with every drain that began and every node that joined, and during a rebuild it had only the nodes that had registered again.

**Fix.** A removal may miss at most 27 nodes of the range, and a reader needs 36. The writer therefore cannot omit a node that the reader counts:

| Change that the reader has missed | Why the quorums intersect |
| --- | --- |
| A drain begins | Draining nodes stay in the range. |
| A drain ends | Drained nodes stay in the range too. |
| An undrain | The range is unchanged, and a drained node that does not answer counts among the 4 that the reader may lack. |
| A node is removed | It reports that it is drained, and the reader does not count it among the 36. If it may not know, it stays in the writer's range for longer than the reader's [lease](../registry-lease.md). |
| A rebuild | The writer adds the nodes of the rosters that its holders return. |
| Nodes join | They displace no node until the roster limit includes them. It rises only once a write quorum of every range has the roster, so the reader learns their number and subtracts it. |

The other 8 allow for nodes that left without their own knowledge, such as the 4 that a rebuild need not read.

**Test.** `TestRemovalAndEvidenceExcludeEachOtherAfterChangesOfTheRegistry` and `TestNewNodesDisplaceNoNodeOfARangeUntilItsReadersCanLearnOfThem`.
The cases `unreported` and `undrained` of the first, and `TestRemovalAndEvidenceExcludeEachOtherAfterAnUndrainInASmallCluster`, failed while drained nodes left the range. The case `removed` failed before the lease.

**Cost.** With 52 nodes or more, a removal syncs 25 markers instead of 8, which can take a second round trip. It takes effect but gets 503 while 28 nodes of its range are unreachable.
A drained node that is stopped counts as unreachable until `node remove`, for removals and for streams without metadata, as it does for a rebuild.

**What failed.** No rule covers any number of unreported removals. The controller cannot tell dead nodes from nodes that are cut off with a gateway, and that gateway cannot tell the cut from an outage of metadata.
Either deletes never succeed again after 28 nodes of a range have died, or streams end in a long outage. The lease bounds both.

**Check of the fix.** A model-run check stopped 30 drained nodes of 43: deletes took effect but got 503, while health was `ok`.
Health now warns from 5 such nodes (`TestHealthNamesStoppedDrainedNodesThatCanBreakAQuorum`).
