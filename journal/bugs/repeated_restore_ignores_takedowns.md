# A repeated restore ignored later takedowns

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** A second restore reported videos as unchanged that had been deleted, withdrawn, limited or hidden since the
first, and they played. `--take-over` then removed those takedowns from the export.

**Cause:** Equal content returned before any comparison of the settings, so that changes in the new cluster would stand.

**Fix:** A restore adds the record's restrictions with `POST /restrictions` ([restrictions](../restrictions.md)), and
moves a deleted video to the trash. The cluster [remembers](../restore-state.md) which ones it has added, so a
publish after the restore stands until the export has another takedown. The restore reports a withdrawal or period that
only the cluster has, and keeps it, also with `--replace`.

**Test:** `TestTakedownsHoldOnEveryPath`; `TestExportAndRestore` covers the later publish.

**Cost:** One more request for each restricted video, a route, and a field in the deny list. The delete needs the scope
`delete`; without it the video is withdrawn, and the restore fails.

**What failed:** Comparing the times of the record and of the restored version was rejected: they come from two sites'
clocks, and the content may not be from a restore.
The first fix forgot a delete once its files had expired, so a restore after `--retention` left the video playing, as
`TestTakedownsHoldOnEveryPath` showed. Each deleted ID now keeps one small object in `deletions/`.
