# salvage_repeats_undone_delete

**Found by** reading the fix of [salvage_misorders_writes](salvage_misorders_writes.md), which has the attempts that failed.

**Symptom.** A delete is lost with its nodes, and a client undeletes the video after the rebuild. If 30 days pass or the catalog is rebuilt again before the first salvage, that moves the video to the trash again.

**Cause.** Only the change log had the time of an undelete.

**Fix.** A client's undelete stores its time in the record, and so in its marker. Later versions inherit it. The salvage still searches the change log for an undelete by v0.8.0. If neither has a time, the order is unknown, and the takedown applies.

**Test.** `TestSalvageKeepsAnUndeleteThatTheChangeLogHasLost`.

**Cost.** About 12 bytes in each record of an undeleted video.
