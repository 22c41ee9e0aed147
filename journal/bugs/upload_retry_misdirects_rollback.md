# upload_retry_misdirects_rollback

**Found by** a model-run check of clients.

**Symptom.** The retry of an upload stored a second version, so `rollback` restored the same content.

**Cause.** The client repeated the request, and the gateway took it for a new write.

**Fix.** Idempotency keys and receipts: see [delete_retry_destroys_later_upload](delete_retry_destroys_later_upload.md).

**Test.** `TestRetriedWritesTakeEffectOnce/Upload` in `test/operations`.

**Cost.** That of the receipts.
