# stalled_tus_chunk_gets_500

**Found by** a model-run check of the clients.

**Symptom.** A `PATCH` whose body stalled got 500, which clients do not retry.

**Cause.** tusd's status was passed on.

**Fix.** A read timeout is 408, and a lock timeout 503.

**Test.** `TestStalledChunkGetsRequestTimeout`.

**Cost.** None.
