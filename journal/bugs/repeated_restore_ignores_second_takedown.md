# A repeated restore ignored a second, equal takedown

**Found by:** A model-run tester of this round's changes to the second site.

**Symptom:** After a publish on both clusters, the source withdrew the video or hid the file again. The restore reported
it as unchanged, and it played.

**Cause:** One digest covered only the values of all restrictions.

**Fix:** The availability and the hides each have a digest, which includes the source's order.

**Test:** `testEachTakedownAppliesOnce` in `TestRepeatedRestoreFollowsTheExport`.

**Cost:** See [what a restore remembers](../restore-state.md).
