# rebuilt_record_names_absent_copy

Fixed. The last section has the part for unread nodes.

**Found by** a model-run check of the journal and the history.

**Symptom.** After a rebuild, a record named a file that had been deleted, until the audit repaired it.

**Cause.** A fragment had moved to an unread node, which had the move's only marker. The rebuild kept the earlier home without asking it.

**Fix.** The rebuild asks each home that lists no marker of a stored copy, and records no home for a file that is gone. With more than 4 such homes it keeps them all, since only their disks' return can make the version readable.

**Test.** `TestRebuiltRecordNamesNoCopyThatHasMovedToAnUnreadNode`. The model test and `TestAllFeatures` no longer excuse an absent copy on a node that the rebuild has read.

**Cost.** One call for each such home.

If a move's source and target are both unread, no other node knows of it. The record then names the source, which counts as unavailable until it returns and is audited. Both checkers still allow that. The readable nodes are the same as if there had been no move, in which case the source is the right home, so no rebuild can avoid it.
`TestRebuiltRecordNamesNoSourceOfAMoveBetweenUnreadNodes` is an expected failure. The fragment is unreadable under either name until one of the two nodes returns.

**What failed.**

- Recording no home for an unread node passed that test, but dropped intact fragments from the record in `TestRebuildRecoversLostMovesAndRetiresNothing`.
- A prototype in the test fixture wrote the record to 5 more nodes after each move. Without a copy beside them the markers expired, and the record named the source again.
- Beside 5 homes' copies they gave the right record. That was not adopted: no compaction removes such markers, so a version whose 12 fragments have each moved once would get 60 more, and every rebuild reads them all before playback can start.

## Extra copies and read replicas

**Symptom.** A restored backup named those that were deleted after it, until the audit. `TestAllFeatures` showed it.

**Cause.** The rebuild checked only homes.

**Fix.** It also asks the node of each extra copy and read replica without a marker, and drops those that a node with all its disks lacks. It keeps those on unread nodes, and all of a version with fewer than 8 present fragments.

**Test.** `TestRestoredRecordNamesNoDeletedExtraCopy`, `TestUnreadableRecordKeepsItsMissingExtraCopies`.

**Cost.** One call for each such copy. The node answers for a replica or a partial copy from memory, unless it runs v0.6.0.

## Unread nodes

The collector now sends the record to its homes, and deletes a former home only once 5 have stored it. Compaction keeps only the last such marker of each copy, so a moved version has 12 more markers however often it moves.
A rebuild drops the extra copies and read replicas that it cannot find, which includes those on unread nodes. The audit deletes their files.

**Test.** `TestFormerHomeIsDeletedOnlyOnceFiveHomesHaveTheRecord`, `TestRebuiltRecordNamesNoSourceOfAMoveBetweenUnreadNodes` and `TestRestoredRecordNamesNoDeletedExtraCopy`. `TestAllFeatures` and the model test excuse no absent copy.

**Cost.** One call and fsync on each home for each batch of the collector that has a move. It was not timed.
