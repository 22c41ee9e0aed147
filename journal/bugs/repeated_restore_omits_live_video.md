# A repeated restore omitted a live video

**Found by:** A model-run tester of this round's changes to the second site.

**Symptom:** A restore met the record of a deleted video, and the source then undeleted it or reused its ID. The next
restore omitted it and exited with 0. After `--take-over` and `--retention`, its bytes were in neither the new cluster
nor the bucket. v0.8.0 restored it: the fix of [an earlier bug](repeated_restore_ignores_takedowns.md) caused this one.

**Cause:** The first restore stored a delete that looked like a client's.

**Fix:** The cluster remembers which delete a restore has made, and a later record supersedes it. An export that is
continued without that last restore keeps the record, and fails.

**Test:** `testLaterRecordSupersedesDelete` in `TestRepeatedRestoreFollowsTheExport`.

**Cost:** See [what a restore remembers](../restore-state.md).
