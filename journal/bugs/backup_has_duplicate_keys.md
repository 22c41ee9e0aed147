# backup_has_duplicate_keys

**Found by** a model-run check of the fix of [restore_forgets_mount_points](restore_forgets_mount_points.md).

**Symptom.** The command of v0.6.0 restored a newer backup into two shards. The next backup succeeded, but its restore failed with `duplicate key given in txn request`.

**Cause.** v0.6.0 distributes the unknown `directories/` and `removed-node/` keys like videos. The nodes wrote theirs again in shard 0, and the next restore sent both copies there.

**Fix.** A restore ignores these keys in other shards than 0.

**Test.** `TestRestoreIgnoresNodeKeysInOtherShards`.

**Cost.** None.

**What failed.** The test first passed without the fix, because the in-memory etcd accepts a duplicate key.
