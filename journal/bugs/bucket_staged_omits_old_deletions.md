# bucket_staged_omits_old_deletions

**Found by.** A review of the fix of [bucket_staged_omits_deletions](bucket_staged_omits_deletions.md).

**Symptom.** `vodstore bucket staged` omits a prefix whose only uncommitted changes are deletions that v0.8.0 has compacted, until the prefix's next write. S3 listings and commits are correct.

**Cause.** Such a log is one checkpoint, like that of a committed prefix. Only this release marks a checkpoint with changes by an empty pack.

**Fix.** None: the bug is open.

**Test.** `TestLogsOfThePreviousRelease/DeletionsInACheckpoint` in `test/s3` is an expected failure.

**Cost.** None.

**What failed.** Reading every log was rejected: the command would read one pack for each video of the bucket.
