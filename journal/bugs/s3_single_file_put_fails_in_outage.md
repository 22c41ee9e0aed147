# A single file's PUT did not wait through an outage

**Found by** the black-box check of the S3 endpoint.

**Symptom.** While one of 12 storage nodes was down for 5 s, ffmpeg's PUT of `files/pilot.mp4` failed at once, and ffmpeg exited with 0.

**Cause.** Only packs were repeated. Single files, `_COMMIT` and a delete's lookup of its bucket were not.

**Fix.** All repeat for up to 50 s. A single file keeps its position before later writes of its key, and is not repeated if its commit may have taken effect. `_COMMIT` repeats the upload of the same objects.

**Test.** `TestEncoders/Outage`.

**Cost.** These calls get 503 after 50 s instead of at once.

## Outages of over 50 s

**Symptom.** After an outage of 75 s, of metadata or of a storage node, the file was absent, and only the gateway's log showed that.

**Cause.** The timeout was meant for clients that wait. A loss was logged only for a prefix, because only a commit read it.

**Fix.** ffmpeg's single file stays in the spool, and is repeated for up to 6 hours. It yields to a later PUT of the key on that gateway, and to any write of the video since its arrival.
A write that still fails, or whose gateway ends, is listed by `bucket staged` until the key is written or discarded.

**Test.** `test/repro/s3_single_file_put_fails_in_outage.py` failed in both modes without the fix. `TestEncoders/LostSingleFile` failed too. `TestLateWriteOutlastsAnOutage` and `TestLateFileUndoesNoLaterDelete` cover the new functions.

**Cost.** Up to 128 files of a gateway wait in its spool, each with its connection. A gateway that has never read the bucket also keeps segments, which then fail.

**What failed.** Nothing that was run. Waiting inside the queue of the directory's commits was rejected, because signed writes behind it would be stored hours after their clients had left.
