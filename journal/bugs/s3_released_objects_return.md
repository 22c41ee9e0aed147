# s3_released_objects_return

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** After a crash between a commit and its release, and an erasure, the objects returned as staged once the intent had expired or a rebuild had dropped it.

**Cause.** Only the intent showed that the snapshot had been committed.

**Fix.** Without an intent, the version's record or removal shows it; see [the design](../s3-keys-and-videos.md).

**Test.** `TestCommitIsRecognizedWithoutItsIntent` in `internal/metadata/catalog`.

**Cost.** One more read for each view while a failed commit's snapshot has no intent. The catalog remembers a removal for 90 days, and the gateways' periodic compaction reads the log long before.

**What failed.** Nothing.
