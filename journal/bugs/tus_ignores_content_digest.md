# tus ignored `Content-Digest`

**Found by** the black-box check of recorded requests.

**Symptom.** A request with the whole file, a flipped bit and the right `Content-Digest` stored the damaged bytes.

**Cause.** tus read only `Repr-Digest`, and only from the creation and the last chunk.

**Fix.** `Content-Digest` is verified if its request has the whole file, and refused otherwise. The digest of any chunk is stored with the upload, and applies to its commit.

**Test.** `TestEveryDigestOfAChunkIsAppliedOrRefused`.

**Cost.** One more synchronous write for the first chunk that brings a digest.
