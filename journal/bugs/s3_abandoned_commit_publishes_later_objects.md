# s3_abandoned_commit_publishes_later_objects

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A commit that waited in a paused gateway ran after its retry had succeeded, and published half of the next sync.

**Cause.** The client sent no idempotency key for bucket calls, and the gateway ignored one.

**Fix.** Both use it; see [bucket_calls_ignore_idempotency_key](bucket_calls_ignore_idempotency_key.md). `_COMMIT` has no key, so a commit that may have waited through a pause gets 503 if an object has changed since its arrival, which the kernel tells (`TCP_INFO`). For HTTP/2, whose socket also receives later requests, the arrival is the start of the pause.

**Test.** `TestKeysAndVideosAgree/RepeatedCalls`, and `CommitThatPrecedesItsObjects` and `CommitsThatFollowAPause` of `TestPausedGateway`, in `test/s3`.

**Cost.** As there. For 3 s after a pause, a new commit over HTTP/2 can get that 503 too. [s3_delayed_commit_publishes_later_objects](s3_delayed_commit_publishes_later_objects.md) remains.

**What failed.** The first fix took every commit in the 3 s after a pause for an old one. The recorded history allows 1.5 s, and reported one as unavailable with seed 7.
