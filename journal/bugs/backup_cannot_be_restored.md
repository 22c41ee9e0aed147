# backup_cannot_be_restored

**Found by** a model-run check of suspected causes.

**Symptom.** `catalog backup` succeeded, and each restore of it failed with `request is too large`.

**Cause.** `entryBatch` checked its size after appending, so a transaction held up to 512 KiB plus a value of up to 1.5 MiB.

**Fix.** `entryBatch.take` leaves the entry that overflows for the next batch. The restore forms its own batches, so existing backups load.

**Test.** `TestEveryBackupRestores`.

**Cost.** None.
