# s3_commit_revives_deleted_tracks

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** After the delete of an MPD, the commit of a poster published the remaining MP4 tracks as a title.

**Cause.** Keys outlast the delete of the entry, and the commit checked only entry playlists, of which a title has none.

**Fix.** One check of all served objects; see [the design](../s3-keys-and-videos.md).

**Test.** `TestKeysAndVideosAgree/Republication/RemainingFileAsTitle` in `test/s3`.

**Cost.** A commit that mixes new media with remaining objects needs an undelete first, or their delete or rewrite. The record in the trash has one more integer.

**What failed.** Nothing.
