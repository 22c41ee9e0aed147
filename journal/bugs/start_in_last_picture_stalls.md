# start_in_last_picture_stalls

Open.

**Found by** a model-run check with real players.

**Symptom.** hls.js 1.7.5 never starts at a position in or after the last picture: in the last slide, or in the up to 3 s by which audio outlasts video. Playback from an earlier position ends normally.

**Cause.** With both tracks buffered to the end, hls.js had not ended the media source. Probably the decoder then waits for further frames.

**Fix.** None. Repeating the last keyframe, as for longer endings, would show an earlier picture at the end of ordinary files.

**Test.** `TestVideoThatEndsSlightlyEarlyIsPadded`, expected to fail.

**Cost.** None.

**What failed.** Extending the last sample to the end of the audio. The position was then buffered, but `readyState` stayed 1.
