# duplicate_tombstone_fails_restore

**Found by** a model-run check of earlier leads.

**Symptom.** After two changes of the shard count, a restore failed with `duplicate key given in txn request`.

**Cause.** A tombstone's key has no video ID, so a restore leaves it in its old shard, and a second one can be written to another. Merging the shards put both into one transaction.

**Fix.** `entryBatch.add` skips a tombstone that the batch has already. All other keys are routed by their ID, so they exist in one shard only.

**Test.** `TestEveryBackupRestores`.

**Cost.** None.
