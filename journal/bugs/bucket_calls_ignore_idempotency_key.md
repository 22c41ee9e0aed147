# bucket_calls_ignore_idempotency_key

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A repeated discard destroyed later objects, and a repeated commit published them.

**Cause.** The four routes had no receipts.

**Fix.** Each stores its receipt in the transaction of its effect; see [the design](../s3-keys-and-videos.md). A commit's key is scoped to its video, so the same key with another prefix is another request.

**Test.** `TestKeysAndVideosAgree/RepeatedCalls` in `test/s3`.

**Cost.** One transaction for a commit that changes nothing. Writes of buckets are no longer batched.

**What failed.** Nothing.
