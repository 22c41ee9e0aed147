# console_cancel_discards_other_upload

**Found by** a model-run check of the console.

**Symptom** Cancelling a failed card restarted a later upload of the same file.

**Cause** Both cards had one resume key.

**Fix** Only the latest transfer of a key discards it.

**Test** `TestOutdatedActions/OldCard` in `test/console`.

**Cost** None.
