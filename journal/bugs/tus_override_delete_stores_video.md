# tus_override_delete_stores_video

**Found by** a model-run check of the clients.

**Symptom.** A tus upload became a video although its termination by `POST` with `X-HTTP-Method-Override: DELETE` had arrived before the commit and got 204.

**Cause.** Only the method `DELETE` cancelled a running ingest.

**Fix.** The override cancels it too.

**Test.** `TestTerminationCancelsIngest`.

**Cost.** None.
