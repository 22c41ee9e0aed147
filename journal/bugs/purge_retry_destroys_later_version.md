# purge_retry_destroys_later_version

**Found by** a model-run check of leads.

**Symptom.** The retry of `purge ID` destroyed a version that was replaced after the purge had taken effect.

**Cause.** The client repeated the request, and the gateway took it for a new write.

**Fix.** Idempotency keys and receipts: see [delete_retry_destroys_later_upload](delete_retry_destroys_later_upload.md).

**Test.** `TestRetriedWritesTakeEffectOnce/Purge` in `test/operations`.

**Cost.** That of the receipts.
