# A gateway with reordered shards answered from the wrong ones

**Found by** a model-run check of the operator's tools. v0.6.0 has it too.

**Symptom** A gateway whose `external-etcd.json` exchanged two shards was ready, answered 404 for 21 of 30 videos, and confirmed deletes and uploads that the others did not see.

**Cause** A shard stored the count, but not its own index.

**Fix** `c/shard-count` holds both, and every read, backup and rebuild compares them. No release has written that key, so its value changed without a migration.

**Test** `TestExternalStoreRefusesAnotherShardOrder` and `TestRebuildByTheFirstClientStoresNoContradictedShardOrder` failed before.

**Cost** None. The first upgraded client is checked only against the records: see [stale_shard_count_locks_external_etcd](stale_shard_count_locks_external_etcd.md).

**What failed** At first, `catalog rebuild` stored its order without any check. A model-run check of the fix ran it with exchanged shards as the first upgraded client, which locked all correct ones out.
It now refuses a shard without a stored index that has at least 8 records and none of its own. A stricter check would prevent the rebuild that misplaced records need.
