# replaced_nodes_second_restore

**Found by** a model-run check of recovery.

**Symptom.** After a restore, servers that had been replaced under their names exited at every start, and the rebuild waited for them.

**Cause.** A known name could raise its ID only up to one margin above the backup's last ID, and each recovery adds a margin.

**Fix.** After a loss of history it can raise it to any free ID.

**Test.** `TestNodeWithAHighIDDoesNotRestartTheRebuild/replaced`.

**Cost.** None.
