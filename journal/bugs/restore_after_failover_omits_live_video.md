# After a failover, a repeated restore does not undo its own delete

**Status:** Open.

**Found by:** A review of the fix of [the omitted video](repeated_restore_omits_live_video.md).

**Symptom:** A restore applies a delete, the cluster's standby is promoted, and the source undeletes the video. A restore
to the promoted site does not store it, unless `--reimport` does so as withdrawn.

**Cause:** The mirror does not copy [what a restore remembers](../restore-state.md), so the delete looks like a client's.

**Attempt:** The restore exited with 0. It now fails for a record that has followed a delete which the cluster does not
know from a restore. A fix must copy the state with the snapshot, and translate the order of the delete.

**Test:** The subtest `failover` of `TestRepeatedRestoreAfterPurgeAndFailover` is an expected failure.
