# stale_shard_count_locks_external_etcd

**Found by** a model-run reading of the code.

**Symptom.** If the first upgraded client of an external etcd had a wrong `shard_count`, all others were refused. With too few shards, it answered 404 for the videos of the others.

**Cause.** It stored its count without evidence.

**Fix.** A client stores its count only if its shards have one incarnation and a sample of their records is in the right shards. Too few shards can pass that check, so a client that passes it with a record in a further shard replaces the count.
With fewer than 16 videos, one misplaced record gets it [refused](doubtful_shard_count_accepts_writes.md).

**Test.** `TestFirstClientWithAWrongShardCountLocksNobodyOut`, `TestCorrectShardCountIsAcceptedIfAllIDHashesAreEven`. `TestFirstClientWithTooFewShardsReportsNoVideoAsAbsent` and `TestWrongShardCountLocksNobodyOutOfACatalogWithoutVideos` are expected failures.

**Cost.** The first read after the upgrade needs every shard.
A client whose count divides the true one, or a wrong client that no record contradicts, answers until a correct one has read. If no record contradicts a count that is too high, it is stored: then delete a wrong `c/shard-count` in each shard.

**What failed.** The presence of a fence is no evidence, because a controller installs it in a shard only with its first write there.
Inferring the count from the common divisor of the ID hashes in shard 0 refused every correct client for some sets of IDs.

**Independent check** by a model. `TestFirstClientWithTooFewShardsReportsNoVideoAsAbsent` was right, and became an expected failure because that inference was undone. It skips only on the wrong 404, and keeps its assertion.

**Two more cases** were found by a model-run check on separate processes. Both tests failed before their fixes.

- As the first upgraded client, `catalog rebuild` stored a count that was too high although records contradicted it. It now refuses a last shard without records if 8 sampled records of the others belong to it (`TestRebuildWithTooManyShardsLocksNobodyOut`).
  A stricter check would prevent the rebuild that misplaced records need, so with fewer the count is still stored.
- A rebuild leaves the records that a misconfigured gateway of v0.6.0 wrote to another shard. Such a video was listed twice, and once after its delete. Listings now omit those records, as lookups do (`TestDeletedVideoIsNotListedFromAnotherShard`).

**Closed** by the [removal of external etcd](../explicit-identity.md#external-etcd), with its tests.
