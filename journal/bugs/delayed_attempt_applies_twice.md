# A load of view counts ignored its idempotency key

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** `PUT /v1/view-counts` answered two different bodies with one key with 204.

**Cause:** Its route stored no receipt.

**Fix:** It stores one after the load, so a later attempt is answered from it, or gets 422 for another body.

**Test:** The OpenAPI check of `TestOperations`.

**Cost:** One write of the catalog for each request with a key. The controller's load and the receipt are two steps, so
overlapping attempts may both load their counts.

## Overlapping attempts

**Symptom:** An attempt that was delayed on its way to the controller could overwrite the counts of the client's next request.

**Fix:** The request to the controller has the ID of the idempotency key. The controller looks for its receipt and loads
the counts under one mutex. The next request follows that receipt, so a delayed attempt precedes it or is skipped.

**Test:** `TestDelayedAttemptLoadsNoViewCounts`, which failed without it.

**Cost:** One read of the catalog for each load with a key. A controller of v0.8.0 ignores the field.

**Still open:** An attempt that is delayed for over 7 days equals a new request with a new key, byte for byte. Only keys
that are kept for ever could tell, and those would fill a shard. `TestAttemptAfterTheRetentionOfItsKeyIsNoNewWrite` is
the expected failure.
