# malformed_digest_discards_tus_upload

**Found by** a model-run check of the clients.

**Symptom.** A last `PATCH` with a malformed `Repr-Digest`, such as a hexadecimal one, got 400 and removed all acknowledged bytes.

**Cause.** Only the ingest parsed the header, and each of its refusals discards the upload.

**Fix.** Every chunk's header is parsed before its body is read.

**Test.** `TestMalformedDigestKeepsTheAcknowledgedBytes`.

**Cost.** An earlier chunk with such a header gets 400 too.
