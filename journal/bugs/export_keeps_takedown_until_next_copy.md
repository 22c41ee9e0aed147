# An export kept deleted content playable until its next copy

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** After a delete and a new upload, or an overwrite and a purge, the record named the old content while the
new copy failed. A restore published it.

**Cause:** Only the availability and the hides were applied before a copy, and nothing if the new version was
unreadable.

**Fix:** The exporter first reads the ID's restrictions, which need no storage node, and withdraws a record whose
version is neither current nor retained.

**Test:** `TestRestoreHasEveryTakedownOfTheExport`.

**Cost:** One more request for each replaced or deleted video. The exporter needs gateways that have this route.
