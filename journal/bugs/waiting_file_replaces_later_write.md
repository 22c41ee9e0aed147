# waiting_file_replaces_later_write

**Found by** a model-run tester of the [longer wait of single files](s3_single_file_put_fails_in_outage.md).

**Symptom.** ffmpeg's file waited for a storage node for 20 s. It then replaced an upload that had been acknowledged meanwhile, or undid a rollback.

**Cause.** In its first 50 s, the file yielded only to deletes.

**Fix.** One check applies to the whole wait. The gateway looks the video up when it has the file, and refuses that once the current version, the rollback order or the deletion order has changed. A file that ffmpeg sent earlier is still replaced.

**Test.** The rollback in `TestEncoders/DeleteOfAWaitingFile`, which failed without the fix, `TestWaitingFileYieldsToWritesButNotToAChangeOfAvailability`, and the script of this name.

**What failed.** The first version compared the commit order. The tester pointed out that a withdrawal or a new period raises it too, so `vodstore availability` right after ffmpeg would have dropped the file.

**Cost.** A write of another client that commits during the ingest of ffmpeg's file now wins. If the lookup fails or is [late](unread_file_undoes_delete.md), the gateway compares the commit order with the time,
so a change of availability during such a wait refuses the file too. `bucket staged` lists each refused file.
