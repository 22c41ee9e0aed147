# stale_command_defines_shard_count

**Found by** a model-run check of the fix of [stale_shard_count_purge](stale_shard_count_purge.md), before its release.

**Symptom.** The new `catalog backup` ran once with a stale `identity.json` while the members still ran v0.6.0. After the upgrade no node with the right count could register, and `catalog rebuild` was refused too.

**Cause.** Those members check no header, so the command wrote its count to `c/shard-count`, which every later client trusted.

**Fix.** Only a client of an external etcd compares the stored count. Otherwise the members decide.

**Test.** `TestShardCountOfAStaleClientDoesNotOverrideTheMembers`.

**Cost.** A stale client is refused only once the members are upgraded. For an external etcd, see [stale_shard_count_locks_external_etcd](stale_shard_count_locks_external_etcd.md).
