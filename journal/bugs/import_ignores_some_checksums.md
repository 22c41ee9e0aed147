# import_ignores_some_checksums

**Found by** a model-run check of the clients.

**Symptom.** A corrupt download was stored if its MD5 ETag was in upper case, or its checksum had no `x-amz-checksum-type`.

**Cause.** The ETag's pattern was in lower case, and minio-go verifies only a checksum with the type `FULL_OBJECT`.

**Fix.** ETags are compared without case. A checksum without a type is verified unless it can be that of a multipart upload.

**Test.** `TestDownloadChecksEveryWholeObjectChecksum`.

**Cost.** None.

**Composite checksums** were still unchecked: through a proxy that flipped one bit, v0.7.0 stored two corrupt 58 MB objects that `aws s3 cp` had written to MinIO. The download now asks for the size of part 1, assumes equal parts,
and asks for all sizes after a mismatch. The multipart ETag is not compared, because a server may make it opaque, and a mismatch would then refuse a valid bucket. `TestCompositeChecksumIsVerified` covers it.
