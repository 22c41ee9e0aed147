# backward_seek_stalls_slides

**Found by** an intermittent failure of `slides.mp4` in `TestEveryFormatPlaysAndDownloadsUnchanged`, whose seek positions had moved with [its corrected duration](variable_frame_rate_ends_early.md).

**Symptom.** After a backward seek into the last picture of a segment, hls.js never loaded the next segment if it had skipped that before.

**Cause.** The decode lead of 0.1 s is no whole number of microseconds in a timescale of 16,384. Chromium truncates the end of its buffer, which then lies before the next segment's start.

**Fix.** Such timescales get a lead of 0.09375 s. A schedule that forces the skip stalled in 6 of 6 runs before, and in 0 of 25 after.

**Test.** `TestSlidesArePresentedAtWholeMicroseconds`.

**Cost.** None. Slides whose own times are no whole microseconds were not tried, and may still stall.

**What failed.** The guess that any video with B-frames shows it: at 24 frames a second, 231 runs did not.
