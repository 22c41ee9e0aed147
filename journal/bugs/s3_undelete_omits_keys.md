# s3_undelete_omits_keys

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** After a recursive delete and an undelete, 1 of 24 keys was listed.

**Cause.** The staged deletions outlasted the undelete.

**Fix.** A deletion has the video's order, and one before the last delete does not apply to a restored version; see [the design](../s3-keys-and-videos.md).

**Test.** `TestKeysAndVideosFollowTheModel` in `test/s3`.

**Cost.** Two fields of a staged deletion. Deletions that v0.8.0 has staged still apply.

**What failed.** Nothing.
