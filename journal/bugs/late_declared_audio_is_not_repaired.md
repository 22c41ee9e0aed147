# late_declared_audio_is_not_repaired

**Found by** a model-run check of the media formats.

**Symptom.** Audio that only a later PMT lists was not played.

**Cause.** Streams were selected from the first PMT alone.

**Fix.** `selectAddedAudio` adopts the stream, and the remux pads it. Its first timestamp may be the first after a discontinuity.

**Test.** `TestAudioOfALaterProgramMapIsServed`.

**Cost.** None.

**Limits.** Audio that the later PMT declares as private data is not detected.
