# console_deletes_unseen_version

**Found by** a model-run check of the console.

**Symptom** Delete destroyed a version that was uploaded after the page had loaded.

**Cause** The request had no `If-Match`.

**Fix** It names the version on the page or in the library's row.

**Test** `TestStalePages/Delete` in `test/console`.

**Cost** None.
