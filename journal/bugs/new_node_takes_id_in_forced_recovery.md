# new_node_takes_id_in_forced_recovery

**Found by** a model-run check of recovery.

**Symptom.** New storage nodes that waited for a forced recovery got the IDs of intact nodes, whose videos became unreadable.

**Cause.** A shard serves from the moment that its member closes it, but registration looked only at the rebuild's state, which the command writes later.

**Fix.** A registration reads all that decides it in one transaction, takes a closed shard 0 for incomplete, and commits only within the same history.

**Test.** `TestForcedRecoveryAssignsNoNodeID`.

**Cost.** None.
