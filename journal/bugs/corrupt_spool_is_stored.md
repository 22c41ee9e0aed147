# corrupt_spool_is_stored

**Found by** a model-run tester of the core.

**Symptom.** A chunk of a resumable upload was damaged while it waited on the spool. Without a digest from the client, the video was stored with the damage.

**Cause.** The checkpoint had only a length, and the SHA-256 was computed from the file.

**Fix.** The checkpoint has a checksum of its bytes, which combines the [blocks' CRCs](spooled_response_is_not_verified.md). The request that completes the upload reads the earlier bytes once and compares. After a mismatch it gets 503, and the offset is 0, so the client sends the file again.
The checksum is linear too. A checkpoint can thus be shortened by reading only the dropped bytes, which the repetition of a chunk needs.

**Test.** `TestDamagedChunkIsRequestedAgain`, which fails without the comparison, and `TestUploadOfTheLastReleaseIsResumed`.

**Cost.** One more read of all chunks but the last. The checkpoint has one more field, which v0.8.0 ignores; the bytes of its checkpoints are trusted as before.
