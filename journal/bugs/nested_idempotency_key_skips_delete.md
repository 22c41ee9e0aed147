# nested_idempotency_key_skips_delete

**Found by** a model-run check of the clients.

**Symptom.** With `ctx = client.WithIdempotencyKey(ctx)` before each of two deletes, the second succeeded without deleting.

**Cause.** The function kept a key that the context already had, which only the client's own methods need.

**Fix.** It always creates a key. The methods use `ensureIdempotencyKey`.

**Test.** `TestNestedIdempotencyKeyStartsANewWrite`.

**Cost.** None.

**What failed.** Nothing.
