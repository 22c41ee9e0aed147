# A repeated restore retains a version that the source has purged

**Found by:** A review of the fix of [the deleted predecessor](repeated_restore_keeps_deleted_predecessor.md).

**Symptom:** After a restore, the source replaced a video and purged its earlier version. `import --replace` retained that
version in the new cluster, as any upload does.

**Cause:** A record's `history` did not distinguish a purged version from a replaced or expired one.

**Fix:** The restrictions of an ID list its purged versions. The record keeps the SHA-256 of each exported version that the
source retains, and lists it as purged once the source does, unless another version has that content. A restore purges the
retained versions with those digests, and fails for the video if its token lacks the scope `erase`.

**Test:** `TestRepeatedRestoreFollowsTheExport` and `TestRepeatedRestoreAfterPurgeAndFailover`.

**Cost:** One more write of the record after a purge, and one listing in each restore of such a video. Two new fields of
`history`, which v0.8.0 ignores.

**What failed:** Taking every version that the source lacks for purged would also cover a purge after the expiry, which has
no record. It was rejected: after a take-over the source has no replaced version, so a restore would destroy those that
nobody has purged.

## A purge after the expiry

That purge found nothing to destroy, so it left no record. It now turns the record of the expiry into one of a purge, with an entry in the change log, and the export
keeps the digest of an expired version while the source remembers it. A failback sees that purge too.

**Test:** `TestFailbackKeepsAPurgeOfAnExpiredVersion` and `TestHistoryRecordsAPurgeAfterTheExpiry`, which check the two halves. No test on processes waits for an expiry.

**Cost:** One more read for each purge. A purge of all versions also covers those that have expired in the ID's trash, because the record does not tell them apart.

**Rejected:** Purging the restored copy at the source's expiry, as the mirror does. Every restore of a replaced video would need the scope `erase`.
