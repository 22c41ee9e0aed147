# A restore accepted the checkpoint of an earlier shard count

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** After the shard count was raised to 2, one shard never ran. `mirror verify` and the restore exited with 0,
with 12 of 21 videos.

**Cause:** The complete checkpoints of any shard count sufficed.

**Fix:** Only the count of the newest checkpoint counts, as in `mirror status`. Of equally new ones, the higher count
does.

**Test:** `TestExportKeepsOtherObjectsAndReportsMissingShards`.

**Cost:** None.
