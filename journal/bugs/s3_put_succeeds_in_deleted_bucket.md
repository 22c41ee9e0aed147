# s3_put_succeeds_in_deleted_bucket

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A PUT got 200 after the deletion of its bucket, and its object appeared in the next bucket of that name.

**Cause.** A pack checked its bucket only if that was assumed, and nothing ordered the check with the deletion.

**Fix.** Every pack that adds data confirms the bucket after its intent, and the deletion marks the bucket and aborts intents; see [the design](../s3-keys-and-videos.md).

**Test.** `TestKeysAndVideosAgree/PutAndDeleteBucket` in `test/s3`.

**Cost.** One serial catalog read for each pack.

**What failed.** A check for every pack alone, as first proposed, leaves the time between the check and the commit.
