# late_declared_audio_is_not_repaired

**Found by** a model-run check of the media formats.

**Symptom.** Audio that only a later PMT lists was not played.

**Cause.** Streams were selected from the first PMT alone.

**Fix.** `serveLateStream` adopts the stream, and the remux pads it. Its first timestamp may be the first after a discontinuity.

**Test.** `TestAudioOfALaterProgramMapIsServed`.

**Cost.** None.

**Second fix.** Private-data audio was probed only in the first PMT and the first 16 MiB. Every PMT and every private stream is now examined: see [whole-track-inspection.md](../whole-track-inspection.md).
