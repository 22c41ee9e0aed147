# grown_file_leaves_truncated_video

**Found by** a model-run check of earlier fixes.

**Symptom.** A file grows after its last byte was sent. `upload` fails, but the version with the earlier content stays.

**Cause.** The command did not examine the file between its last byte and the response, which is the whole of the gateway's ingest.

**Fix.** `upload` and `tracks add` poll the size every 10 ms, and close the connection if it changes. A gateway then abandons a `PUT`. The client also terminates a tus upload, which cancels its ingest.

**Test.** `TestAccess/GrowingFile/grown-*`, `TestAbortOfAGrownFileCancelsItsIngest`. `AfterCommit` shows the remainder.

**Cost.** Up to 100 polls a second for each upload. A large package is polled less often, for at most a tenth of the time.
The abort of a `PUT` has no effect behind a proxy that keeps its upstream request. A gateway of v0.6.0 continues a tus ingest for 10 s.

**What failed.** Closing the connection did not stop a tus ingest, because tusd cancels its context 10 s later: 8 of 12 aborted uploads replaced a good version. The test's proxy had never forwarded the request.
`a3eeaa7` deleted the video, on condition that its only version was the uploaded one. That [deleted a video](changed_file_undoes_confirmed_upload.md) that a second `upload` had confirmed.
No check ends the race, because the file can grow just after the last one. The version is a state that the file had, so the command could succeed, but a script would then take it for the whole file and might remove that.
No undo can be safe while clients of v0.6.0 exist: their `upload` reports "already stored" after one `GET`, which leaves no state for a precondition. In a trial, deleting the new video lost such a confirmed upload.

## Final fix

The exit status now tells whether the file was stored. A change before the last byte is sent fails without a commit. After that the command succeeds, and warns that it stored the earlier bytes.
A retry after a lost response sends the last byte again although the file has changed; otherwise it would fail a committed upload. The polling and the termination of tus uploads are gone.

**Test.** `TestAccess/GrowingFile`. **Cost.** A script that removes a file after its upload must know that its writer had finished, as it always had to for a change just after the response.

## The exit status

**Found by** the black-box check of the clients and connectors.

**Symptom** Half of a growing transport stream replaced an intact video with exit status 0.

**Cause** The command only warned, and a script sees only the status.

**Fix** `upload` and `tracks add` fail after a change, and print the rollback command. They still undo no commit, so the shorter version is current until the next command.

**Test** `TestAccess/GrowingFile`, which now expects the failure.

**Cost** A file that is only touched during its upload fails the command too.

**Open** `TestAccess/GrowingFile/grown-file` is the expected failure. A safe rollback needs a confirmation that writes the record, which would turn each skip of an import into a commit.
Refusing a file that another process has open for writing would refuse the temporary files of many scripts. Neither was built.

## A writer that has the file open

**Symptom** An upload between two writes of a recorder saw no change. It replaced the video, with exit status 0 if the next write followed the response.

**Fix** On Linux, `upload` and `tracks add` first ask for a read lease, which the kernel refuses while a process has the file open for writing. They then wait until it is closed or has been unchanged for 10 s, and fail before the first byte if it changes.
So a script's temporary file is delayed, not refused.

**Test** `TestUploadSendsNothingBetweenTwoWritesOfARecorder` and `TestWaitUntilIdle`, which failed without it.

**Cost** Up to 10 s for a new file that its program keeps open, or that is on a network file system which refuses leases.

**Still open** for a writer that pauses longer or reopens the file, for another user's file, and on other systems. No check can end that: until its next write, such a file equals a finished one.
Only an undo remains, and the two that were tried above lost another client's confirmed upload.
