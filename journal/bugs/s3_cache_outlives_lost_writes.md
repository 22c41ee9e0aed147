# s3_cache_outlives_lost_writes

**Found by.** A model-run tester of the operator's tools.

**Symptom.** A gateway that ran through a rebuild with `declare-lost` answered 503 for a recovered object, and acknowledged a PUT in a bucket that was lost. Its next checkpoint made the recovered object unreadable on every gateway.

**Cause.** It kept a cached log while its position was not behind the catalog's head, and so kept the effects of the lost packs.

**Fix.** The cache's key includes the shard's history ID, which is read in the same transaction as the head. A compaction also compares that ID before the commit of its checkpoint, because it may wait 50 s through an outage.

**Test.** `TestSalvageReplaysTheWritesOfKeysThatWereNotWrittenSince` in `test/s3` keeps one gateway running. The compaction's check has no test.

**Cost.** One more key in each read of a head, and up to four small reads for each compaction. After a recovery, each log is read again.

**What failed.** Dropping a state that is ahead of the head was rejected: it misses a lost pack that a later one has followed.
