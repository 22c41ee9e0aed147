# repeated_restore_misses_purge_or_delete

**Found by** a model-run check of repeated restores.

**Symptom.** The source purged a retained version and then deleted the video. After a repeated restore, an undelete on the target served the purged version again.

**Cause.** The restore applied the purges after the delete, when it no longer had a video.

**Fix.** It applies them first, and again after a replacement.

**Test.** The end of `testPurgeReachesRestoredVersions`.

**Cost.** One more listing of versions for a replaced video with purges.

**Open.** The script has two more cases, whose fixes were not attempted.

- A purged version that is still current on the target goes to its trash, and an undelete publishes it. `purgeVersions` skips the current version.
- If the source deletes a video and uploads its last content again between two exports, the delete is never applied. `inheritHistory` and `applyRecord` compare only the digests.
