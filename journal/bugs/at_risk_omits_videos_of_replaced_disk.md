# `at-risk` omitted the videos of a replaced disk

**Found by** the black-box check of disks and repair.

**Symptom** Health counted 400 videos that lacked fragments, and the list omitted 344 of them, among them 226 with only 8.

**Cause** An absent copy was known only to its queued task, so the list took every waiting video for repaired.

**Fix** [One record of missing copies](../missing-copies.md).

**Test** `TestHealthAndRiskListMatchTheFilesUnderRandomFaults`, which failed without the fix. The script passes.

**Cost** See there.

**What failed** Nothing that was run.
