# A restored delete left its withdrawal to a later video

**Found by:** A review of the fix of [the omitted video](repeated_restore_omits_live_video.md).

**Symptom:** The source withdrew and deleted a video that the cluster had never stored, and undeleted and published it
after a restore. The next restore stored it as withdrawn.

**Cause:** The upload inherited the availability that the first restore had stored with the delete.

**Fix:** The later record ends that availability, which no client can have set. That of a video in the trash is kept and reported.

**Test:** `testUnstoredVideoLeavesNoAvailability` in `TestRepeatedRestoreFollowsTheExport`.

**Cost:** See [what a restore remembers](../restore-state.md).
