# old_etcd_stalls_rebuild

**Found by** a model-run check of recovery.

**Symptom.** With an external etcd 3.4.16, `catalog rebuild` exited with 0, and the rebuild stayed at 0%. Logs and responses only said `unknown method RangeStream`.

**Cause.** Every scan needs that method of etcd 3.7. The command ran none, and no error named the version.

**Fix.** The error of such a scan says `expected etcd 3.7 or later`. `catalog rebuild` scans each external shard, and exits with that error. It closes the catalog first, because the store may be an outdated snapshot.

**Test.** `TestScanNamesTheRequiredEtcdVersion` failed without the new message.

**Cost.** One scan of one key for each external shard. `vodstore status` still does not name the cause.
