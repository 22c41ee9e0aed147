# backup_counts_keys_twice

**Found by** a model-run reading of the fix of [backup_cannot_be_restored](backup_cannot_be_restored.md), before its release.

**Symptom.** The summary of a backup with large values had more keys than the backup.

**Cause.** An entry that was left for the next batch was counted in both.

**Fix.** The summary counts the entries that are written.

**Test.** `TestBackupCountsEachKeyOnce`.

**Cost.** None.
