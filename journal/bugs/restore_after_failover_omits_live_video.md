# After a failover, a repeated restore does not undo its own delete

**Found by:** A review of the fix of [the omitted video](repeated_restore_omits_live_video.md).

**Symptom:** A restore applied a delete, the cluster's standby was promoted, and the source undeleted the video. A restore
to the promoted site failed for it, unless `--reimport` stored it as withdrawn.

**Cause:** The mirror did not copy [what a restore remembers](../restore-state.md), so the delete looked like a client's.

**Fix:** Snapshots already had that state. The standby now stores it, with its own order of the delete if only a restore
has made that. A pending delete of an absent video counts as confirmed, because its confirmation has no entry in the change log.

**Test:** `TestStandbyDistinguishesARestoredDeleteFromThatOfAClient` and `TestRepeatedRestoreAfterPurgeAndFailover`.

**Cost:** Three more reads for each snapshot of an ID that a restore has restricted. A standby gets the state of earlier
restores with the ID's next change, or with `mirror --compare`.
