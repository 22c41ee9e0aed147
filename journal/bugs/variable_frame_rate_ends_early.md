# variable_frame_rate_ends_early

**Found by** a model-run check of the clients and media formats.

**Symptom.** Slides of 30 s with B-frames were taken to last 25 s, and got 20 copies of the first slide at the end.

**Cause.** The end of decode time was taken for the end, but the last decoded sample was a B-frame.

**Fix.** `coverLastPicture` extends the last sample past the last presented picture, if that starts over 0.25 s after it.

**Test.** `TestDurationIncludesTheLastPresentedPicture`.

**Cost.** None at ordinary frame rates.

**What failed.** Nothing.
