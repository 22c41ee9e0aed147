# resumed_upload_publishes_mixed_content

**Found by** a model-run check of the clients.

**Symptom.** A package's segments changed between an interrupted upload and its continuation. The command failed with a SHA-256 mismatch, but the mixture had replaced the good version.

**Cause.** The client compared digests only after the commit.

**Fix.** The client declares its SHA-256 as `Repr-Digest`, and the gateway compares it before the commit. For tus it is part of the metadata, so an upload of other bytes is never continued. A stream sends it as a trailer.

**Test.** `TestUploadIsCheckedBeforeItsCommit`, `TestEveryUploadDeclaresItsDigest`.

**Cost.** The client hashes a file before it sends it, instead of meanwhile. With a gateway of v0.6.0, or for a stream behind a proxy that drops trailers, corruption in transit is still reported only after the commit.
