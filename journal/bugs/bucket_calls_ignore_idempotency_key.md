# bucket_calls_ignore_idempotency_key

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A repeated discard destroyed later objects, and a repeated commit published them.

**Cause.** The four routes had no receipts.

**Fix.** Each stores its receipt in the transaction of its effect; see [the design](../s3-keys-and-videos.md). A commit's receipt is in its video's shard, so a second one in shard 0 binds the key to the body.

**Test.** `TestKeysAndVideosAgree/RepeatedCalls` in `test/s3`.

**Cost.** One transaction for each commit, and one more if it changes nothing. Writes of buckets are no longer batched.

**What failed.** With only the video's receipt, the same key committed another prefix instead of getting 422.
