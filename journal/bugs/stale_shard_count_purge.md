# stale_shard_count_purge

**Found by** a model-run check of recovery.

**Symptom.** With an `identity.json` from before a change of the shard count, `catalog backup` omitted videos, `ambiguous` listed them, and `purge --all` deleted their files.

**Cause.** The ports of the lower shards stay the same, and nothing compared a client's count with the catalog's.

**Fix.** Every call names the client's count in a header, and a member refuses another one. An external etcd ignores headers, so each shard also stores its count in `c/shard-count`, which every read of a video, registration and new incarnation compares there. The key alone would let the first client define the count of an existing cluster, even a stale one.

**Test.** `TestMembersRefuseAClientWithAnotherShardCount`, `TestExternalStoreRefusesAnotherShardCount`.

**Cost.** One header in each call, and one more key in each read. A client of v0.6.0 is not checked. In an external etcd the first upgraded client, or a restore, defines the count.
