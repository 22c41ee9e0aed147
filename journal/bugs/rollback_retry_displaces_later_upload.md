# rollback_retry_displaces_later_upload

**Found by** a model-run check of leads.

**Symptom.** The retry of `rollback ID VERSION` replaced a later upload.

**Cause.** The client repeated the request, and the gateway took it for a new write.

**Fix.** Idempotency keys and receipts: see [delete_retry_destroys_later_upload](delete_retry_destroys_later_upload.md). The command also sends `If-Match` with a named version, which protects a later upload on a gateway of v0.6.0. The client reports a 404 or 412 that such a gateway gives to a retry as an unknown outcome.

**Test.** `TestRetriedWritesTakeEffectOnce/Rollback` in `test/operations`.

**Cost.** That of the receipts, and one lookup.
