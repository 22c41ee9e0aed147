# salvage_repeats_undone_delete

**Open.** This is the remainder of [salvage_misorders_writes](salvage_misorders_writes.md), which has the attempts that failed.

**Symptom.** A delete is lost with its nodes, and a client undeletes the video after the rebuild. If 30 days pass or the catalog is rebuilt again before the first salvage, that moves the video to the trash again.

**Cause.** Only the change log has the time of an undelete. A fix needs that time in the record and its marker. Without it the order is unknown, so the takedown applies, and another undelete restores the video.

**Test.** `TestSalvageKeepsAnUndeleteThatTheChangeLogHasLost` is expected to fail.
