# s3_earlier_write_revives_deleted_video

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** An MPD that was overwritten before the delete of `master.m3u8` let the next commit publish the deleted video.

**Cause.** Keys outlast the delete of the entry, and every uncommitted entry counted as a republication.

**Fix.** One check of all served objects; see [the design](../s3-keys-and-videos.md).

**Test.** `TestKeysAndVideosAgree/Republication/EarlierMPD` in `test/s3`.

**Cost.** A commit that mixes new media with remaining objects needs an undelete first, or their delete or rewrite. The record in the trash has one more integer.

**What failed.** Refusing every earlier entry would refuse a rename, and `sync --delete` of a new package. A delete stages nothing that could mark its position.
