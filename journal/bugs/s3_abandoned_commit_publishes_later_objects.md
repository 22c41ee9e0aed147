# s3_abandoned_commit_publishes_later_objects

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A commit that waited in a paused gateway ran after its retry had succeeded, and published half of the next sync.

**Cause.** The client sent no idempotency key for bucket calls, and the gateway ignored one.

**Fix.** Both use it; see [bucket_calls_ignore_idempotency_key](bucket_calls_ignore_idempotency_key.md).

**Test.** `TestKeysAndVideosAgree/RepeatedCalls` in `test/s3`.

**Cost.** As there.

**What failed.** Nothing.
