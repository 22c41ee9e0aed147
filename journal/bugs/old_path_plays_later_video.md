# old_path_plays_later_video

**Found by** a model-run reading of the project's history.

**Symptom.** A playback path of v0.4.0 played a later video with its ID.

**Cause.** That release put no creation time into paths, and recorded no deletions.

**Fix.** A path without a creation time gets 403. A path of v0.5.0 to v0.7.0 follows an overwrite only if the record's `FirstCreatedAt` or the path's own retained version proves it.
A new path has a flag in its token that says that it needs no proof, since every release that can still run records its deletes.

**Test.** `TestPathOfAnEarlierReleaseFollowsOnlyProvenOverwrites`.

**Cost.** For a video that was first uploaded before v0.6.0, an earlier release's link gets 404 once its version is replaced and gone. It must be issued again.
A backup from before the last delete by v0.4.0 still lists that video, so the upgrade steps ask for a new one.

**What failed.** A first fix dated the paths of v0.4.0 by their expiry, to a second, and flagged those that were issued beside such a node. Unflagged paths stayed ambiguous: after a delete by v0.4.0 and an upload, the catalog equals that after an overwrite.
