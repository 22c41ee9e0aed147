# unread_file_undoes_delete

**Found by** a model-run tester of the fix for [late_file_undoes_delete](late_file_undoes_delete.md). v0.8.0 has it too.

**Symptom.** ffmpeg wrote a short file to a gateway that was paused or cut off from metadata, and exited. The key was deleted through another gateway. The first one recovered and published the file.

**Cause.** The gateway looked the video up when it had read the file, so the delete seemed to precede it. The delete of an absent video also skipped a silent gateway without leaving a record.

**Fix.** The kernel tells when the last byte arrived. A lookup over 1 s after that is not used, and the file yields to each write since that time instead. If the gateway began to read over 1 s late and finished within 3 s,
the rest may have been in the sender's socket, so the time of the request counts.

**Test.** `TestEncoders/DeleteOfAnUnreadFile`, which failed without the fix.

**Open** for an absent video in a gateway that the deleting one cannot reach. `TestEncoders/DeleteOfAnUnreadFile/AbsentKey` and the paused mode of the script of this name are expected to fail.

**Attempt.** `4e4d13ae` recorded the delete whenever a gateway timed out, and the script passed. That logged deletes of IDs without a video or a file, and marked them as deleted,
for as long as any registered gateway was silent, so it was undone. A record without an entry in the change log was not tried.
