# s3_new_video_serves_deleted_mpd

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** After the delete of `master.m3u8`, a commit of other HLS content served the deleted video's MPD and segments.

**Cause.** Keys outlast the delete of the entry, and one new entry allowed all the old ones.

**Fix.** One check of all served objects; see [the design](../s3-keys-and-videos.md).

**Test.** `TestKeysAndVideosAgree/Republication/RemainingMPD` in `test/s3`.

**Cost.** A commit that mixes new media with remaining objects needs an undelete first, or their delete or rewrite. The record in the trash has one more integer.

**What failed.** Checking only entries would miss old subtitles beside a new title, and old segments below a new playlist.
