# s3_interrupted_delete_keeps_title

**Found by.** A model-run tester of clients and connectors. It was a lead from reading.

**Symptom.** A title played on without any key, so a repeated `aws s3 rm --recursive` had nothing to delete.

**Cause.** A delete that sees no other part takes the video down before it writes its pack. Concurrent deletes each see the other's part, so the last does it after its pack, and may fail or die in between.

**Fix.** A listing or compaction that finds such a title completes the delete, and the listing answers only after that. It needs a deletion that has followed the video's last write, so it undoes no rollback or undelete.

**Test.** `TestPausedGateway/InterruptedDeleteOfATitle` in `test/s3` fails the last step with a token that lacks the scope, in place of a crash.

**Cost.** A listing can write. The delete that it completes names no token. Without a listing or a retry, the video plays until the log is compacted, which takes at least 10 minutes after a crash.

**What failed.** Nothing.
