# undrained_nodes_stop_starts_without_majority

**Found by** the black-box check of the system's size.

**Symptom.** 24 of 72 nodes were drained and undrained. 45 s later, two of three members stopped, and 39 to 57 of 60 starts got 503.

**Cause.** Writers omit a drained node from its ranges, and nothing bounded how long one could miss an undrain. So a node that had been drained never counted for a range again, until its restart.

**Fix.** A writer omits drained nodes only while it has read the registry within 20 s. The node reports the age of its undrain, and counts for every read from 20 s after that. It also follows every change of its registered mode, not only the controller's notice.

**Rejected.**

| Option | Why not |
| --- | --- |
| A margin in the gateway alone, as the finder proposed | A writer that cannot read shard 0 omits the node for any length of time. |
| The undrain as the start of the node's memory | It would not count toward the quorum of a small cluster either, which does not depend on ranges. |
| Asking all nodes once the range fails | It takes 1,800 queries for each start, and fails with 5 dead nodes. |

**Test.** `TestProofNeedsAQuorumThatRemembersTheTimeSinceTheRead` and `TestWriterWithAnOldRegistryOmitsNoDrainedNode` each fail without their half. The script passes.

**Cost.** If shard 0 is down for over 20 s while over 27 drained nodes of a range are stopped, writes in the other shards wait for it.

**A gap in the first fix,** which a tester found by reading: a writer of v0.8.0 has no such bound. An undrained node now counts only for reads since the last such process has left the registry. `TestUndrainedNodesCountOnlyForReadsSinceTheUpgrade` failed before.
