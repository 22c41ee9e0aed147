# refused_tus_chunk_replaces_video

**Found by** a model-run check of the clients.

**Symptom.** A chunked body longer than `Upload-Length` got 413, and its first bytes replaced the video.

**Cause.** tusd reports every error of the body to the data store as its end, so `WriteChunk` saw a complete upload.

**Fix.** Without a `Content-Length`, an upload is stored only if the body has really ended at that size. Otherwise the whole chunk is dropped.

**Test.** `TestChunkBeyondTheUploadLengthChangesNothing`.

**Cost.** None.

**What failed.** Skipping the ingest, as proposed, does not suffice: the next `HEAD` would report one missing byte, and the client would complete the truncated file.
