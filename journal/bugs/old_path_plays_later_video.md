# old_path_plays_later_video

Open in part: where v0.4.0 itself deleted the video.

**Found by** a model-run reading of the project's history.

**Symptom.** A playback path of v0.4.0 played a later video with its ID.

**Cause.** That release put no creation time into paths, and recorded no deletions.

**Fix.** Such a path follows a later version only while a version from before the path is retained, which shows an overwrite. Its expiry dates it only to a second.
A version of that second counts as later, unless v0.4.0 committed it.
A path that is issued while a node of v0.4.0 is registered follows the same rule, also after the upgrade. It has a flag in the token's first byte, which earlier releases sign but do not interpret.

**Test.** `TestPathWithoutCreationTimeFollowsOnlyOverwrites`, `TestPathIssuedBesideV040FollowsOnlyOverwrites` and `TestPathWithoutCreationTimeRefusesAnUploadOfTheSameSecond`. `TestPathRefusesAnUploadAfterAnUnrecordedDelete` is an expected failure.

**Cost.** A path of v0.4.0, or one with that flag, gets 404 after an overwrite once the replaced version is purged or has expired. One from the second of its upload also does after a rollback.

**What failed.** Three cases leave no trace to decide by. If v0.4.0 deletes and uploads within the second of a path, the paths of both videos are the same bytes, and refusing them would end the path in every upload's response.
If it deletes the video of a path that v0.5.0 or v0.6.0 issued, or of a file link, the catalog equals that after an overwrite. The rule was tried for every path whose video lacks `FirstCreatedAt`.
That would end the paths and permanent links of all videos from before v0.6.0 at each overwrite and purge, also in a fully upgraded cluster. A restore lists the videos that it deleted after the backup.
