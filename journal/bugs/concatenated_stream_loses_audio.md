# concatenated_stream_loses_audio

**Found by** a model-run check of concatenated transport streams.

**Symptom** If the first recording's audio outlasted its video by 0.1 to 1 s, playback omitted that much audio of the second. So it did if the second's audio preceded its video. The download was complete.

**Cause** The video decided the shift at a jump, without regard to the audio. An overlap of the audio below 1 s was no discontinuity, so the remux dropped its frames.

**Fix** The video's shift includes the audio that outlasts the last picture. Audio that still overlaps by over 0.1 s after that shift gets another.

**Test** `TestConcatenationKeepsAudioThatOutlastsTheVideo` in `internal/format/media`. Of 61 random recordings with AAC, each concatenated to itself, 6 lost over two audio frames before, and one does now: its 0.5 s of audio end before its video starts.

**Cost** The picture stands still at the join while that audio plays. A second shift [showed pictures early](join_shows_pictures_early.md). Stored videos are unchanged.

**What failed** The first rule alone lost audio in 3 recordings that had been complete, because it reduced an overlap of over 1 s to one below.
Counting the pause as the video's `lastStep` made a second shift 3.6 s too long.
