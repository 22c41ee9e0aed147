# console_extend_shortens_maintenance

**Found by** a model-run check of the console.

**Symptom** Extend cut 7 days of maintenance to 1 hour.

**Cause** The request sets the end, and the dialog's default is 1 hour.

**Fix** The console reads the current ends, and asks before it shortens any.

**Test** `TestOutdatedActions/Maintenance` in `test/console`.

**Cost** One more request. The list of nodes follows a write asynchronously, so a maintenance that began just before the click can be missed. The first version of the test failed for that reason.
