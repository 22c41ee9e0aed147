# bucket_staged_omits_deletions

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A prefix with uncommitted deletes left `bucket staged` after 5 s.

**Cause.** The listing skips a log that is one checkpoint, and such changes reference no pack.

**Fix.** An empty pack follows a checkpoint that has changes or uploads.

**Test.** `TestKeysAndVideosAgree/StagedDeletions` in `test/s3`.

**Cost.** One empty pack for each such log. A log that v0.8.0 has compacted is listed from its next write.

**What failed.** Nothing.
