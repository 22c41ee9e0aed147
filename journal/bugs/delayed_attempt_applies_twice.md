# A load of view counts ignored its idempotency key

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** `PUT /v1/view-counts` answered two different bodies with one key with 204.

**Cause:** Its route stored no receipt.

**Fix:** It stores one after the load, so a later attempt is answered from it, or gets 422 for another body.

**Test:** The OpenAPI check of `TestOperations`.

**Cost:** One write of the catalog for each request with a key. The controller's load and the receipt are two steps, so
overlapping attempts may both load their counts.
