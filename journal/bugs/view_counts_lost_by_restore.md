# view_counts_lost_by_restore

**Found by** a model-run check of recovery.

**Symptom.** A restore or a change of the shard count erased the view counts.

**Cause.** Backups omitted the keys under `w/`.

**Fix.** They include them.

**Test.** `TestViewCountsSurviveARestoreIntoOtherShards`.

**Cost.** A backup grows by the size of the counts.
