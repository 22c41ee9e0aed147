# late_node_resets_rebuild

**Found by** a model-run check of suspected causes.

**Symptom.** A storage node with an ID above 1,000 restarted a running rebuild when it registered, and could make it skip partitions.

**Cause.** Any ID above the counter began a new incarnation, with the race of [repeated_rebuild_skips_partitions](repeated_rebuild_skips_partitions.md).

**Fix.** In an incomplete catalog the registration only reserves the ID, in its own transaction.

**Test.** `TestNodeWithAHighIDDoesNotRestartTheRebuild`, and the script in `test/repro`.

**Cost.** None.
