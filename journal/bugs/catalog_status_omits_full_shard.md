# catalog_status_omits_full_shard

**Found by** a model-run check of the operator's tools.

**Symptom.** `catalog status` showed only `leader` for a shard of an external etcd that had reached its quota and refused uploads.

**Cause.** Only `--json` printed the field.

**Fix.** The state names the quota.

**Test.** `TestCatalogStatusNamesAFullShard`.

**Cost.** None.

**Rejected.** An exit status of 1. The remedy for a full shard is a rolling restart, which waits for this command's success after each member.
