# S3 checksums were ignored

**Found by** the black-box check of the S3 endpoint.

**Symptom.** 5,000 of 14,000 bytes were stored, although the completion of a multipart upload had the whole object's CRC32 or size, or a `PUT` with a token had a checksum.

**Cause.** Only signed PutObject and UploadPart verified checksums.

**Fix.** Every body goes through `openBody`, which verifies `x-amz-checksum-`, `Content-MD5`, `x-amz-content-sha256`, `Repr-Digest` and `Content-Digest`, from a header, a presigned query or a form. A completion verifies its size, the parts' checksums, and a composite or whole checksum.

**Test.** `TestInput/Checksums` and `TestInput/MultipartChecksums`.

**Cost.** A completion reads a part again if it names a checksum that the part was not uploaded with.

**What failed.** Verifying every checksum of a presigned query would refuse the uploads of the SDK for JavaScript, which by default signs the CRC32 of no bytes. That one value is ignored there.
