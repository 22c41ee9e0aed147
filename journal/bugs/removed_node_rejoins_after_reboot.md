# removed_node_rejoins_after_reboot

**Found by** a model-run check of operations.

**Symptom.** Removed storage nodes became active again at their next boot. When the operator erased them, 34 of 60 videos were lost.

**Cause.** A removed node looked like one whose registration a restore had lost.

**Fix.** A removal leaves `removed-node/<name>`, which backups include. A node that returns with that ID registers as draining.

**Test.** `TestRemovedNodeReturnsAsDrainingUnlessItsDirectoriesAreEmpty`.

**Cost.** One key for each removed name. Removals under v0.6.0, and those that a rebuild without a backup has lost, leave none.
