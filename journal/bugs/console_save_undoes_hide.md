# console_save_undoes_hide

**Found by** a model-run check of the console.

**Symptom** Save published a file that had been hidden since the page loaded.

**Cause** It sent its whole list, conditional only on the version.

**Fix** It sends `if_revision`, which the commit checks.

**Test** `TestStalePages/Save` in `test/console`.

**Cost** None.
