# linked_video_does_not_start_without_members

**Found by** the tester of the [renewed reads](storage_restart_stops_starts_without_members.md).

**Symptom.** A gateway had served a video's record or link, but no start. With all members down, it still issued the link, and the start got 503.

**Cause.** The gateway caches a read by its keys. A start also reads the ID's deletions, and a lookup did not.

**Fix.** Both read the same keys, and so share one entry. The proof is unchanged, and a path of a deleted video still gets 404.

**Test.** `TestStartWithoutMembersUsesTheReadOfALookup` and `TestStartsContinueWithoutAMetadataMajority` fail without it.

**Cost.** A lookup reads one more key in the same transaction, which was not measured.
