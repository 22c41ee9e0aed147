# s3_rollback_to_old_version_omits_keys

**Found by.** A review of the fix of [s3_undelete_omits_keys](s3_undelete_omits_keys.md).

**Symptom.** After a rollback to a version that was replaced under v0.8.0 or during the rolling upgrade, the video plays, its prefix lists no keys, and an S3 delete gets 409.

**Cause.** v0.8.0 dropped the snapshot of a version at the next commit, and so does this release below format level 6.

**Fix.** None: the bug is open, and ends when those versions expire. `vodstore delete` works, and a sync and commit give the video keys again.

**Test.** `TestLogsOfThePreviousRelease/RollbackWithoutASnapshot` in `test/s3` is an expected failure.

**Cost.** None.

**What failed.** Deriving the keys from the version's archive was rejected: it has no ETags or metadata, and does not name its bucket.

**Why no fix exists.** The bucket, the prefix, the metadata and the multipart ETags were only in the dropped snapshot, whose pack is purged. Guessed keys would be wrong answers, and could give another bucket the right to delete the video.
