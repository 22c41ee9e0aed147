# s3_commit_aborts_download

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A running GET of an unchanged object ended when its prefix was committed.

**Cause.** The commit purges the packs, and the object was looked up again only before its first byte.

**Fix.** A read continues at its offset if the key has the same ETag and size. That also covers copies, and the move to the trash.

**Test.** `TestKeysAndVideosAgree/DownloadAcrossMoves` in `test/s3`.

**Cost.** None.

**What failed.** Nothing.
