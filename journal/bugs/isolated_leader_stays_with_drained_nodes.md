# isolated_leader_stays_with_drained_nodes

**Found by** a model-run check of the storage fixes.

**Symptom.** With 14 drained nodes switched off, a leader that was cut off from 7 of the 13 others kept its term, although the standby reached them all.

**Cause.** The stopped drained nodes were in the sample that the standby had to reach.

**Fix.** They are left out, as in [drained_nodes_stop_repair](drained_nodes_stop_repair.md).

**Test.** `TestIsolatedLeaderResignsAlthoughDrainedNodesAreStopped`.

**Cost.** None.
