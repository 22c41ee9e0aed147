# late_file_undoes_delete

**Found by** a model-run tester of the [longer wait of single files](s3_single_file_put_fails_in_outage.md), which widened the window from 50 s to 6 hours.

**Symptom.** ffmpeg wrote a single file while a storage node was down, and exited. The video was deleted, and played once the node had returned.

**Cause.** In its first 50 s, the write planned its commit again after any delete. Later it yielded to recorded deletes, but that of an absent key left no record.

**Fix.** ffmpeg's file gets 409 if the ID's deletion order has risen since its receipt. The S3 delete of an absent single file waits up to 3 s for the writes of its key on all gateways.
If one has not ended by then, it records the delete in the catalog. It gets 503 instead if that would end the remaining keys of another directory's video.

The same tester saw the earlier of two waiting files win, because its commit followed the arrival of the later. A waiting file now replaces one that ffmpeg sent before it.

**Test.** `TestEncoders/DeleteOfAWaitingFile`, `TestLateFileReplacesOnlyAnEarlierEncoding`, and the script of this name.

**Cost.** One more read for ffmpeg's single file, and for the delete of a single file. The delete of an absent one also calls each gateway. The 3 s are for a whole request, so a slow batch records the deletes of its last absent keys.

**Rejected.** Recording the delete of every absent key, which would fill the change log and mark IDs as deleted that never existed.

A delete through `/v1/` has [its own entry](delete_of_absent_video_misses_waiting_file.md).
