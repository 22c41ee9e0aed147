# accepted_media_stalls

**Found by** a model-run check with real players.

**Symptom.** hls.js never started after the end of audio that ends up to 3 s early. Video that starts 0.25 to 1.5 s late got only a warning.

**Cause.** Padding began at 3 s and at 1.5 s.

**Fix.** Both are padded from 0.25 s. Short video remains as [start_in_last_picture_stalls](start_in_last_picture_stalls.md).

**Test.** `TestAudioThatEndsSlightlyEarlyIsPadded`; `slightly-short-audio.mp4` and `slightly-late-video.mkv` in `TestIrregularFilesPlayToTheEndInSync`.

**Cost.** More files get silent frames, or one copy of their first picture. Stored videos are unchanged.

**What failed.** See the remaining case.
