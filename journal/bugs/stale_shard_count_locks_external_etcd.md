# stale_shard_count_locks_external_etcd

**Found by** a model-run reading of the code.

**Symptom.** If the first upgraded client of an external etcd had a wrong `shard_count`, all others were refused.

**Cause.** It stored its count without evidence.

**Fix.** A client stores its count only if its shards have one incarnation and a sample of their records is in the right shards. Too few shards can pass that check, so a client that passes it with a record in a further shard replaces the count.

**Test.** `TestFirstClientWithAWrongShardCountLocksNobodyOut`.

**Cost.** The first read after the upgrade needs every shard. With fewer than 16 videos the sample proves nothing: then delete a wrong `c/shard-count` in each shard.

**What failed.** The presence of a fence is no evidence, because a controller installs it in a shard only with its first write there.
