# retry_reports_completed_removal_as_failed

**Found by** a model-run check of clients.

**Symptom.** After a lost response, `purge ID VERSION` and `tracks remove` reported that their target did not exist.

**Cause.** The client repeated the request, and the gateway took it for a new write.

**Fix.** Idempotency keys and receipts: see [delete_retry_destroys_later_upload](delete_retry_destroys_later_upload.md).

**Test.** `TestRetriedWritesTakeEffectOnce/Purge` in `test/operations`.

**Cost.** That of the receipts.
