# s3_recursive_move_trashes_video

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** After `aws s3 mv --recursive`, about 8 of 123 files existed.

**Cause.** The delete of the entry hid all keys, also those not yet copied.

**Fix.** The other keys are read from the version in the trash; see [the design](../s3-keys-and-videos.md). A commit publishes them only with a newly written entry.

**Test.** `TestKeysAndVideosFollowTheModel` in `test/s3`. Also `TestKeysAndVideosAgree/CommitOverTrash`.

**Cost.** A token with the scope `download` reads those keys until they or the video are deleted. The record in the trash has one more field.

**What failed.** Nothing.
