# failed_commit_loses_objects_after_rebuild

**Found by** a model-run tester's recorded history of two sites. v0.8.0 has the same code.

**Symptom** An S3 commit failed after it had logged its snapshot, the ID was written through `/v1/`, and the catalog was lost. After the rebuild, none of the 32 acknowledged objects was left.

**Cause** The catalog records a removal only for a version that had a record, so staging takes one for the proof of a commit. The rebuild recorded one for every version with a removal marker, also for an aborted upload.

**Fix** Such a marker has the highest order. If no other marker shows a commit, the rebuild retires the files and records no removal, which is the state before the loss.
`catalog purge` must record the removal of an ambiguous version, so that no adoption follows. Without a commit order, it now also leaves an aborted intent for 7 days, which staging reads first.

**Test** `TestRebuildRecordsNoRemovalOfAnAbortedUpload`, `TestCommitIsRecognizedWithoutItsIntent`, and the script.

**Cost** One key for each purged ambiguous version. If that version had been committed, its objects can be listed as staged again.
No backup has the intent, so it does not outlast a second loss of the catalog. That matters only until a compaction drops the snapshot, an hour after the failed commit. That [remains open](second_loss_drops_staged_objects.md).

**Rejected** Dropping the snapshot when a commit fails misses a killed gateway, and [the mirror](interrupted_copy_counts_as_purge.md). The value of a removal has no room for a flag that v0.8.0 could read.
