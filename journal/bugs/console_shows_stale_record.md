# console_shows_stale_record

**Found by** a model-run check of the console.

**Symptom** The page of a replaced video showed the old record without notice.

**Cause** Its poll looked only for a delete.

**Fix** The page says that its version is no longer current, and offers the current one. Confirmations name their version. Reloading by itself would let Delete apply to a version that the user has not noticed.

**Test** `TestStalePages/Delete` in `test/console`.

**Cost** None.
