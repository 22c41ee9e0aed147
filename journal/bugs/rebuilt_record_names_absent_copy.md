# rebuilt_record_names_absent_copy

Open, if a rebuild reads neither node of a move.

**Found by** a model-run check of the journal and the history.

**Symptom.** After a rebuild, a record named a file that had been deleted, until the audit repaired it.

**Cause.** A fragment had moved to an unread node, which had the move's only marker. The rebuild kept the earlier home without asking it.

**Fix.** The rebuild asks each home that lists no marker of a stored copy, and records no home for a file that is gone. With more than 4 such homes it keeps them all, since only their disks' return can make the version readable.

**Test.** `TestRebuiltRecordNamesNoCopyThatHasMovedToAnUnreadNode`. The model test and `TestAllFeatures` no longer excuse an absent copy on a node that the rebuild has read.

**Cost.** One call for each such home.

If a move's source and target are both unread, no other node knows of it. The record then names the source, which counts as unavailable until it returns and is audited. Both checkers still allow that. The readable nodes are the same as if there had been no move, in which case the source is the right home, so no rebuild can avoid it.
Ending it would take a quorum of markers for every move. On witnesses those expire after 90 days. Beside the other homes' copies they would stay, but each move and repair would sync 4 more disks, and grow their logs for the version's life.
That was not built, because the fragment is unreadable under either name until one of the two nodes returns.
Recording no home for any unread node would instead stop reads from its intact fragments until its audit. `TestRebuiltRecordNamesNoSourceOfAMoveBetweenUnreadNodes` is an expected failure.

A restored backup also names the extra copies and read replicas that were deleted after it, even on nodes that the rebuild reads, until the audit. `TestAllFeatures` showed that for read replicas once it checked the records right after the rebuild.
The rebuild checks only homes, and would need one call for each of the others. The test logs both cases under this name, and requires them to end within 3 minutes.
That fix was assessed and not built. Read replicas have no markers, so it adds a call for every replica to the time without playback. The rebuild would also have to rewrite the keys of extra copies with each record.
Until the audit, a read of such a copy falls back to the homes, and none counts toward durability.
