# import_ignores_some_checksums

**Found by** a model-run check of the clients.

**Symptom.** A corrupt download was stored if its MD5 ETag was in upper case, or its checksum had no `x-amz-checksum-type`.

**Cause.** The ETag's pattern was in lower case, and minio-go verifies only a checksum with the type `FULL_OBJECT`.

**Fix.** ETags are compared without case. A checksum without a type is verified unless it can be that of a multipart upload.

**Test.** `TestDownloadChecksEveryWholeObjectChecksum`.

**Cost.** None.
