# second_loss_drops_staged_objects (open)

**Found by** reading the fix of [failed_commit_loses_objects_after_rebuild](failed_commit_loses_objects_after_rebuild.md), of which it is the remainder. The rebuild's fixture shows the wrong answer of `WasCommitted`. It was not run on processes.

**Cause.** `catalog purge` must record a removal, and staging takes a removal for the proof of a commit unless an aborted intent says otherwise. No backup or marker has that intent.

**What failed.** The intent is that attempt. A flag in the removal would end the bug, but its value has no room for one that v0.8.0 could read, so it needs a new format level.

**Test.** `TestPurgedUploadStaysUncommittedThroughASecondLoss` is the expected failure.
