# import_retries_fill_spools

**Found by** a model-run check of the clients.

**Symptom.** While uploads got 503, an import left another copy of a title in a spool every 20 s.

**Cause.** Each call of `UploadResumable` knew only the last upload's URL.

**Fix.** The calls that share an idempotency key share one upload on each gateway. After a success the client deletes the unused ones.

**Test.** `TestRepeatedResumableUploadLeavesNoPartialUploads`.

**Cost.** Up to 3 s after an upload that has left a hung gateway.
