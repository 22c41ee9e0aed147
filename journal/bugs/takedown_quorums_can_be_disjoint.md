# A delete's quorum and a gateway's could be disjoint

Open in part: for over 8 running nodes of a range that are drained while they are cut off together with the gateway.

**Found by** a model-run reading of the fix for [dead_nodes_stop_streams_without_metadata](dead_nodes_stop_streams_without_metadata.md). No release had it.

**Symptom.** A gateway without metadata had evidence for a video whose delete was acknowledged.

**Cause.** Each side took the range from its own registry. The writer's moved with every drain that began and every node that joined, and during a rebuild it had only the nodes that had registered again.

**Fix.** A removal may miss at most 27 nodes of the range, and a reader needs 36. The writer therefore cannot omit a node that the reader counts:

| Change that the reader has missed | Why the quorums intersect |
| --- | --- |
| A drain begins | Draining nodes stay in the range. |
| A drain ends | The node reports that it is drained, and the reader does not count it. |
| A rebuild | The writer adds the nodes of the rosters that its holders return. |
| Nodes join | They displace no node until the roster limit includes them. It rises only once a write quorum of every range has the roster, so the reader learns their number and subtracts it. |

The other 8 allow for nodes that left without their own knowledge, such as the 4 that a rebuild need not read.

**Test.** `TestRemovalAndEvidenceExcludeEachOtherAfterChangesOfTheRegistry` and `TestNewNodesDisplaceNoNodeOfARangeUntilItsReadersCanLearnOfThem`. The case `unreported` of the first is an expected failure.

**Cost.** With 52 nodes or more, a removal syncs 25 markers instead of 8, which can take a second round trip. It takes effect but gets 503 while 28 nodes of its range are unreachable.

**What failed.** No rule covers any number of unreported drains. The controller cannot tell dead nodes from nodes that are cut off with a gateway, and that gateway cannot tell the cut from an outage of metadata.
Either deletes never succeed again after dead nodes were drained, or streams end in a long outage. The same holds for a drained node that is undrained behind a cut that already hides 4 others.
Keeping drained nodes in the range only moves the case to `node remove`, and refuses deletes while a replaced fleet is powered off.

A narrower form was designed, and not built: only a node that has not confirmed its drain stays in the writer's range, and displaces no other. That spares the replaced fleet, but still leaves `node remove` and the undrain,
and deletes get 503 once a range has accumulated 28 dead nodes that were drained and never removed. Bounding that by time needs a tombstone for each removed node, and a gateway that distrusts its registry after the same time.
