# reused_key_acknowledges_other_content

**Found by** a model-run check of retried writes.

**Symptom.** A request that reused an `Idempotency-Key` with another body got the earlier success. An upload was acknowledged but not stored, and a hidden file stayed public. v0.6.0, which ignores the key, applied both.

**Cause.** A receipt was identified by the key, the method, the URL and the conditions, and nothing compared the bodies.

**Fix.** A repetition whose SHA-256 differs from that in the receipt gets 422. For an upload it is the record's, so a first attempt is not hashed twice. A `PUT` that loses to an overlapping one, which the first fix missed, is hashed from the spool.

**Test.** `TestReusedIdempotencyKeyRefusesAnotherBody`, `TestOverlappingUploadsWithOneKeyCompareTheirBodies`.

**Cost.** One more SHA-256 pass over a track, and over a repeated upload.
