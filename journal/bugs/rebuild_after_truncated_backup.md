# rebuild_after_truncated_backup

**Found by** a model-run check of recovery.

**Symptom.** After a failed restore, `catalog rebuild` reported success and no node could register.

**Cause.** It ignored the mark of the incomplete restore.

**Fix.** It fails, and says to repeat the restore or to initialize empty directories.

**Test.** `TestRebuildRefusesAnIncompleteRestore`.

**Cost.** None.
