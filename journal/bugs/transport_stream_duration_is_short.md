# transport_stream_duration_is_short

**Found by** a model-run check of the media fixes.

**Symptom.** A transport stream of 10 s had a duration of 8.2 s if its video ended early, and of 3.1 s if B-frames preceded a final pause.

**Cause.** The playlist ended at the last decode time of the video.

**Fix.** The last segment lasts until the last presented picture or the end of the audio, if that is over 0.25 s later.

**Test.** `TestTransportStreamDurationIncludesAllFrames`; `slightly-short-video.ts` in `test/player`.

**Cost.** None. Stored videos keep their duration.

**What failed.** Nothing.
