# old_path_plays_later_video

Open in part.

**Found by** a model-run reading of the project's history.

**Symptom.** A playback path of v0.4.0 played a later video with its ID.

**Cause.** That release put no creation time into paths, and recorded no deletions.

**Fix.** Such a path follows a later version only while a version from before the path is retained, which shows an overwrite. Two cases remain, both around an upgrade from v0.4.0 itself: a newer gateway's path whose video a gateway of v0.4.0 deletes, and a delete and upload within a second of the path's issue, which its expiry cannot resolve. A restore also lists the videos that v0.4.0 deleted after the backup, because nothing records those deletes.

**Test.** `TestPathWithoutCreationTimeFollowsOnlyOverwrites`. It was not run against v0.4.0.

**Cost.** A path of v0.4.0 gets 404 after an overwrite once the replaced version is purged or has expired.
