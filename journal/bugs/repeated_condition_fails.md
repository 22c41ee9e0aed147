# repeated_condition_fails

**Found by** a model-run check of the earlier known issues.

**Symptom.** A conditional write that had succeeded got 412 when the client or the console repeated it.

**Cause.** The condition was checked against the result of the write itself.

**Fix.** The receipt is read before the condition: see [delete_retry_destroys_later_upload](delete_retry_destroys_later_upload.md).

**Test.** `TestRetriedWritesTakeEffectOnce/Delete` in `test/operations`. `TestUploadWithALostResponseIsStoredOnce` in `test/console`.

**Cost.** That of the receipts.
