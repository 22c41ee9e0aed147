# resumable_upload_never_ends_behind_proxy

**Found by** a model-run check of the clients.

**Symptom.** An upload whose storing outlasted a proxy's timeout never finished.

**Cause.** The ingest was cancelled 10 s after its request, or after the next `HEAD`, and the last byte started it again.

**Fix.** While an upload with all its bytes is being stored, `HEAD` waits 3 s, answers 503 with `Upload-Storing`, and keeps the ingest running for another 15 s. The Go client polls until it ends. An ingest that nobody polls is still cancelled, so that an interrupted command does not replace a video much later.

**Test.** `TestIngestOutlastsTheTimeoutOfAProxy`.

**Cost.** One response header. Other tus clients must retry 503 for long enough.
