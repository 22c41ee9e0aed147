# client_without_retries_ignores_challenge

**Found by** a model-run check of the fix of [delayed_attempt_outlasts_catalog](delayed_attempt_outlasts_catalog.md). No release had it.

**Symptom.** During a rebuild, every delete of a Go client with one gateway and a `RetryTimeout` that is negative or 1 s got 503. The video was listed after the rebuild.

**Cause.** Only a retry repeated the `Idempotency-Challenge`, after the response's `Retry-After`. The caller's next call had a new key and no challenge. A hide uses the same code.

**Fix.** The client repeats a new challenge at once, to the same gateway, and does not count that as a retry.

**Test.** `TestClientWithoutRetriesRepeatsAChallengeOnce`.

**Cost.** None.
