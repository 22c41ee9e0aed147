# track_retry_undoes_later_write

**Found by** a model-run check of suspects.

**Symptom.** The retry of `tracks add` created a deleted video again, and that of `tracks remove` removed a part that had been added again.

**Cause.** The client repeated the request, and the gateway took it for a new write.

**Fix.** Idempotency keys and receipts: see [delete_retry_destroys_later_upload](delete_retry_destroys_later_upload.md).

**Test.** `TestRetriedWritesTakeEffectOnce/Tracks` in `test/operations`.

**Cost.** That of the receipts.
