# A restore succeeded although the export had failed for some videos

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** The checkpoint listed two failed videos. `mirror verify` and `import` exited with 0; one video was missing,
and one had its replaced content.

**Cause:** Both read only whether each shard had ever caught up.

**Fix:** Both fail and name each video in the checkpoints' failures. The restore still stores all that the export has.

**Test:** `TestTakedownsReachTheRecordsOfDeletedAndUncopiedVideos`, which had expected the status 0.

**Cost:** None.
