# A repeated restore never retried a failed delete

**Found by:** A model-run tester of this round's changes to the second site.

**Symptom:** After a restore whose `DELETE` had failed, the next one reported the video as unchanged and kept it.

**Cause:** The digest that suppresses a repetition was stored before the delete.

**Fix:** The delete stays pending until the restore confirms it.

**Test:** `testFailedDeleteIsCompleted` in `TestRepeatedRestoreFollowsTheExport`.

**Cost:** See [what a restore remembers](../restore-state.md).
