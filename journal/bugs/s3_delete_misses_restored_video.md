# s3_delete_misses_restored_video

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** After a rollback or `undelete --from-version`, DeleteObject got 204 and the video remained.

**Cause.** The log kept only the last snapshot, and an absent key needed no delete.

**Fix.** Snapshots are kept while their version is stored; see [the design](../s3-keys-and-videos.md). The delete of an absent key gets 409 while the video plays a version without keys.

**Test.** `TestKeysAndVideosFollowTheModel` in `test/s3`.

**Cost.** One pack for each retained version with over 16 objects.

**What failed.** Nothing.
