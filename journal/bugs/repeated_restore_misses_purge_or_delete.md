# repeated_restore_misses_purge_or_delete

**Found by** a model-run check of repeated restores.

**Symptom.** The source purged a retained version and then deleted the video. After a repeated restore, an undelete on the target served the purged version again.

**Cause.** The restore applied the purges after the delete, when it no longer had a video.

**Fix.** It applies them first, and again after a replacement.

**Test.** The end of `testPurgeReachesRestoredVersions`.

**Cost.** One more listing of versions for a replaced video with purges.

## The remaining cases

| Case | Cause | Fix |
| --- | --- | --- |
| A purged version that is current or in the trash on the target | A restore could purge only replaced versions. | It erases single versions from the trash, through a new route. The last remaining version becomes the entry. Without one, the deny list keeps the entry's availability. |
| The same, without `--replace` | The purged content kept playing. | The restore withdraws it, and says so. |
| A purge and a delete between two exports | Only a record with a current version compared the purges. | Every update of a record does. |
| A delete and an upload of the same bytes | The history compared only digests. | It compares versions, and stores the delete's order, which the target compares with the last one that it has applied. |

The erasure of a deleted video is no purge: the target's trash outlasts it, as a standby's does.

**Test.** `testPurgeReachesTrashedAndCurrentVersions`, `testDeleteBeforeUploadOfSameContent` and `TestTakeOverRecordsNoDeleteOfTheRestoredContent`. The script now accepts 404 for the undelete of a video whose only version was purged.

**Cost.** One more lookup for a changed video with purges. A video that was withdrawn for its purged content needs `publish` after `--replace`.

**Rejected.** Withdrawing the entry instead of erasing it, as the mirror does: the next video with that ID would inherit the withdrawal, and no restore ends one.
Taking any higher order of a delete for a new one: after a take-over, the cluster has its own order for a delete that it has restored.
