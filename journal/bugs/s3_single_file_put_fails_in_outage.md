# A single file's PUT did not wait through an outage

**Found by** the black-box check of the S3 endpoint.

**Symptom.** While one of 12 storage nodes was down for 5 s, ffmpeg's PUT of `files/pilot.mp4` failed at once, and ffmpeg exited with 0.

**Cause.** Only packs were repeated. Single files, `_COMMIT` and a delete's lookup of its bucket were not.

**Fix.** All repeat for up to 50 s. A single file keeps its position before later writes of its key, and is not repeated if its commit may have taken effect. `_COMMIT` repeats the upload of the same objects.

**Test.** `TestEncoders/Outage`.

**Cost.** These calls get 503 after 50 s instead of at once.

**Open.** After a longer outage, only the gateway's log shows the loss. `TestEncoders/LostSingleFile` is the expected failure.
