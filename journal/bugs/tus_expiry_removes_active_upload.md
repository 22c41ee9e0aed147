# tus_expiry_removes_active_upload

**Found by** a model-run check of the clients.

**Symptom.** A `PATCH` of an upload that had been idle for 24 hours got 204 with a new expiry, and the upload then 404.

**Cause.** See [tus_acknowledges_bytes_of_evicted_upload](tus_acknowledges_bytes_of_evicted_upload.md). An empty `PATCH` also announced a new expiry without changing the file's time.

**Fix.** The same, and every chunk renews the file's time.

**Test.** `TestUploadIsNotEvictedDuringItsFirstChunk` covers `removeIfIdle`, and `TestExpiryFollowsTheClusterTime` the renewal.

**Cost.** None.
