# A repeated restore retains a version that the source has purged

**Status:** Open.

**Found by:** A review of the fix of [the deleted predecessor](repeated_restore_keeps_deleted_predecessor.md).

**Symptom:** After a restore, the source replaces a video and purges its earlier version. `import --replace` retains that
version in the new cluster, as any upload does. Run `vodstore purge` there too.

**Cause:** A record's `history` does not distinguish a purged version from a replaced or expired one.

**Attempt:** None. A fix needs the purges in the record, and a restore that may destroy versions.

**Test:** The subtest `purge` of `TestRepeatedRestoreAfterPurgeAndFailover` is an expected failure.
