# s3_abandoned_commit_publishes_later_objects

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A commit that waited in a paused gateway ran after its retry had succeeded, and published half of the next sync.

**Cause.** The client sent no idempotency key for bucket calls, and the gateway ignored one.

**Fix.** Both use it; see [bucket_calls_ignore_idempotency_key](bucket_calls_ignore_idempotency_key.md). `_COMMIT` has no key, so a commit that may have waited through a pause gets 503 if an object has changed since the pause began.

**Test.** `TestKeysAndVideosAgree/RepeatedCalls` and `TestPausedGateway/CommitThatPrecedesItsObjects` in `test/s3`.

**Cost.** As there. For 3 s after a pause, a new commit can get that 503 too. The recorded history allows 1.5 s, and reported one such commit as unavailable with seed 7. A `_COMMIT` that a proxy delays still counts from its arrival.

**What failed.** Nothing.
