# A killed export left the parts of a video in the bucket

**Found by:** A model-run black-box check of the use of libraries.

**Symptom:** After a kill, a complete export, a delete and the expiry, 32 MiB of the video remained as an incomplete
multipart upload.

**Cause:** The library aborts an upload only in a deferred call, and the expiry removed only objects.

**Fix:** The exporter aborts the incomplete uploads of each large file after its copy, and those below a directory
before its removal.

**Test:** `TestExpiryAbortsTheUploadsOfAKilledExport` and `TestAbortUploadsRemovesOnlyThoseOfItsPrefix`.

**Cost:** One listing for each file of over 16 MiB and each expired directory. Without `s3:ListBucketMultipartUploads`,
the exporter can only warn.
