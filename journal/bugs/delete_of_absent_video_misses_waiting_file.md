# delete_of_absent_video_misses_waiting_file

**Found by** the test of the fix for [late_file_undoes_delete](late_file_undoes_delete.md).

**Symptom.** ffmpeg's first file of an ID waited through an outage. `DELETE /v1/videos/ID` got 204, and the file was published afterwards.

**Cause.** The delete of an absent video leaves no record, and that route did not know the keys.

**Fix.** If the video is absent and the cluster has had a bucket, the delete asks each gateway whether a single file of that ID is in progress. It is recorded if one has such a file or is silent for 2 s.
The question precedes the delete, because a retry is answered from the receipt and would skip a later step.

**Test.** `TestEncoders/DeleteOfAWaitingFile`, which failed without the fix, and `/DeleteOfAnUnreadFile`.

**Cost.** One more read for each delete. That of an absent video takes another read, and with buckets one call to each gateway. While metadata is unavailable, a delete starts 0.5 s later.

**Open.** `vodstore delete` looks the ID up first, and fails with "not found" without sending a delete. `TestEncoders/DeleteOfAnUnreadFile/Command` is the expected failure.
Sending it anyway was not built: a mirrored cluster records every delete, so a mistyped ID could take a video of the other site down while the command reports a failure.
By reading, a [repeated S3 delete](unread_file_undoes_delete.md) of a video in the trash also misses a file in a silent gateway.
