# bucket_staged_omits_old_deletions

**Found by.** A review of the fix of [bucket_staged_omits_deletions](bucket_staged_omits_deletions.md).

**Symptom.** `vodstore bucket staged` omits a prefix whose only uncommitted changes are deletions that v0.8.0 has compacted, until the prefix's next write. S3 listings and commits are correct.

**Cause.** Such a log is one checkpoint, like that of a committed prefix. Only this release marks a checkpoint with changes by an empty pack.

**Fix.** None: the bug is open.

**Test.** `TestLogsOfThePreviousRelease/DeletionsInACheckpoint` in `test/s3` is an expected failure.

**Cost.** None.

**What failed.** Reading every log was rejected: the command would read one pack for each video of the bucket.

**Attempt.** Reading every log was then built, and passed the test. On a restarted gateway, the listing of a bucket with 300 committed videos took 2.19, 2.10 and 1.97 s instead of 0.03, 0.02 and 0.02 s (all nodes on 3 cores).
That is over 10 minutes for 100,000 videos, and the quota uses the same listing, so it was removed. Nothing in the catalog tells the two kinds of checkpoint apart. A paced pass over the old logs, with its end stored in the bucket, could end the bug and was not built.
