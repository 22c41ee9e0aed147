# slow_video_stalls_at_its_end

**Found by** a model-run check of the media fixes.

**Symptom.** With 3 frames a second and a final B-frame, hls.js stalled after a seek near the end in about 1% of the runs.

**Cause.** The fix of [variable_frame_rate_ends_early](variable_frame_rate_ends_early.md) ended the track a whole frame after the start of the last picture, where Chromium's buffer ends. hls.js took the segment for partial, loaded it three times, marked it as a gap, and never ended the stream.

**Fix.** The track ends at most 0.05 s after the start of that picture. There was then no stall in 176 runs, against 4 in 352 before, which is weak evidence by itself.

**Test.** `TestSlowVideoEndsWithItsBufferedRange`.

**Cost.** Without longer audio, the duration includes only 0.05 s of such a last picture.

**What failed.** Nothing.

**Independent check** by a model. The silence expected of `slides.mp4` went from 2 s to 1.05 s, with the same tolerance. The old value was not wrong: the source has 12 s of video and 10 s of audio.
The new one records the cost above, since the last slide starts at 11 s.
