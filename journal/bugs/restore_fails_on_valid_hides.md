# A restore sent hides that the cluster refused

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** With 150 wildcard hides, or a hidden directory of 20,200 files with one exception, every restore failed,
and the video stayed scheduled for 2261.

**Cause:** Batches exceeded the 100 wildcards of a request, and an entry with an exception became one pattern for each
file.

**Fix:** The whole list is sent in one request, with its exceptions, and has only the limits of a list: see
[export_omits_state](export_omits_state.md).

**Test:** `TestRestoreHasEveryTakedownOfTheExport`.

**Cost:** None.
