# upload_retry_undoes_delete

**Found by** a model-run check of leads.

**Symptom.** The retry of an upload or an import stored a video again after its delete.

**Cause.** The client repeated the request, and the gateway took it for a new write.

**Fix.** Idempotency keys and receipts: see [delete_retry_destroys_later_upload](delete_retry_destroys_later_upload.md).

**Test.** `TestRetriedWritesTakeEffectOnce/Upload` in `test/operations`.

**Cost.** That of the receipts.
