# delete_of_absent_video_misses_waiting_file

**Found by** the test of the fix for [late_file_undoes_delete](late_file_undoes_delete.md).

**Symptom.** ffmpeg's first file of an ID waited through an outage. `DELETE /v1/videos/ID` got 204, and the file was published afterwards.

**Cause.** The delete of an absent video leaves no record, and that route did not know the keys.

**Fix.** If the video is absent and the cluster has had a bucket, the delete asks each gateway whether a single file of that ID is in progress. It is recorded if one has such a file.
The question precedes the delete, because a retry is answered from the receipt and would skip a later step.

**Test.** `TestEncoders/DeleteOfAWaitingFile`, which failed without the fix.

**Cost.** One more read for each delete. That of an absent video takes another read, and with buckets one call to each gateway, which waits 2 s for a silent one. While metadata is unavailable, a delete starts 0.5 s later.

**Open** if the gateway with the file is silent. `TestEncoders/DeleteOfAnUnreadFile/AbsentVideo` is the expected failure. `4e4d13ae` recorded the delete then too, which stopped the file.
But `run_history.py` found entries in the change log for IDs without a video or a file while a gateway was cut off, so that was undone.

`vodstore delete` also looks the ID up first, and fails with "not found" without sending a delete.
Sending it anyway was not built: a mirrored cluster records every delete, so a mistyped ID could take a video of the other site down while the command reports a failure.
The [S3 delete](unread_file_undoes_delete.md) misses a file in a silent gateway too.
