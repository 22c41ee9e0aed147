# An interrupted `--replace` dropped the cluster's period

**Found by:** A model-run tester of this round's changes to the second site, by reading.

**Symptom:** If a restore failed after the upload that replaced a video, the next one ended that video's period.

**Cause:** The upload overwrites the period, which only the failed process knew.

**Fix:** The restore stores the period in the cluster first, with one more write.

**Test:** `testInterruptedReplacementKeepsPeriod` in `TestRepeatedRestoreFollowsTheExport`.

**Cost:** See [what a restore remembers](../restore-state.md).
