# unread_file_undoes_delete

**Found by** a model-run tester of the fix for [late_file_undoes_delete](late_file_undoes_delete.md). v0.8.0 has it too.

**Symptom.** ffmpeg wrote a short file to a gateway that was paused or cut off from metadata, and exited. The key was deleted through another gateway. The first one recovered and published the file.

**Cause.** The gateway looked the video up when it had read the file, so the delete seemed to precede it. The delete of an absent video also skipped a silent gateway without leaving a record.

**Fix.** The kernel tells when the last byte arrived. A lookup over 1 s after that is not used, and the file yields to each write since that time instead. If the gateway began to read over 1 s late and finished within 3 s,
the rest may have been in the sender's socket, so the time of the request counts. The S3 delete of an absent video is recorded if a gateway times out.

**Test.** `TestEncoders/DeleteOfAnUnreadFile`, which failed without the fix, and the script of this name.

**Cost.** While a registered gateway is silent, an S3 delete of a single file that never existed marks it as deleted, as on a mirrored cluster. A gateway that refuses the connection has no such effect.

**Rejected.** The S3 delete of a video that is already in the trash cannot be recorded, because that would end the remaining keys of another directory. Answering 503 would fail each repeated delete until the silent gateway is removed.
That case is part of [delete_of_absent_video_misses_waiting_file](delete_of_absent_video_misses_waiting_file.md).
