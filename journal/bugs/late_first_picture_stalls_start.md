# late_first_picture_stalls_start

**Found by** a model-run check of transport streams at 1 frame/s.

**Symptom** hls.js never started a transport stream with B-frames whose first picture was decoded at the start of the audio, and presented 2 s later.

**Cause** The scan compared the start of the audio only with the first keyframe's decode time, so it served the stream unrepaired.

**Fix** The stream is remuxed, and so padded, if that keyframe is presented over 0.95 s after both its decode time and the start of the audio.

**Test** `TestLongDecodeLeadBesideAudioNeedsARemux` in `internal/format/media`.

**Cost** Such a stream is read twice. Stored videos are unchanged.

**What failed** The suspected symptom was an error of synchronization. The buffered ranges in hls.js showed none.
