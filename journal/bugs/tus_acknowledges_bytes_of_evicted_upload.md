# tus_acknowledges_bytes_of_evicted_upload

**Found by** a model-run check of the clients.

**Symptom.** At the limit of partial uploads, a first `PATCH` got 204, and its upload then 404.

**Cause.** Eviction of empty uploads took no lock, and the first bytes were still in memory. Expiry had the same race.

**Fix.** Both use `removeIfIdle`, which skips an upload that is receiving a chunk or has grown since it was listed.

**Test.** `TestUploadIsNotEvictedDuringItsFirstChunk`.

**Cost.** None.
