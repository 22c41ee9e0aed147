# One refused part restarted an export's whole upload

**Found by:** A model-run black-box check of the use of libraries.

**Symptom:** Against a server that refused every eighth part once, a video of 9 parts was never exported: part 1 was
sent ten times.

**Cause:** The library's retries were disabled, and ours repeated the whole `PutObject`, which the library aborts at the
first failed part.

**Fix:** Each request of a multipart upload is repeated by itself. The other site, the read of an exported object,
continues at its offset, and renews its timeout after progress.

**Test:** `TestRefusedPartIsRepeatedAlone` and `TestInterruptedReadContinuesAtItsOffset`.

**Cost:** Each part is read twice from the staging file, for its MD5 digest. An import of a plain object still restarts
at byte 0, so that its checksums cover all of it.
