# s3_delayed_commit_publishes_later_objects

**Found by.** A review of the fix of [s3_abandoned_commit_publishes_later_objects](s3_abandoned_commit_publishes_later_objects.md).

**Symptom.** A PUT of `_COMMIT` that a proxy or the network delays publishes objects that were written after it was sent.

**Cause.** The request has no idempotency key, so the gateway knows only its arrival.

**Fix.** None: the bug is open. `vodstore commit` sends a key, and is not affected once its retry has succeeded.

**Test.** `TestKeysAndVideosAgree/DelayedCommit` in `test/s3` is an expected failure.

**Cost.** None.

**What failed.** The time of a signature was rejected: it is by the client's clock, and a request with a token has none.

**Why no fix exists.** A proxy that keeps the request gives the gateway the same bytes at the same time as a client that commits later, and that commit must succeed.
The time of the first byte would pass the test, which delays only the last line, but no proxy behaves like that, so it was not built.
