# start_in_last_picture_stalls

The fault is that of hls.js, with any origin.

**Found by** a model-run check with real players.

**Symptom.** hls.js 1.7.5 never starts at a position in or after the last picture: in the last slide of a video with B-frames, or in the up to 3 s by which audio outlasts video. Playback from an earlier position ends normally, and Shaka Player starts there.

**Cause.** A deadlock. hls.js counts the first selection of a separate audio track as a switch, which it completes only once `readyState` exceeds 1. During a switch it does not end the media source, and until that end the browser waits for further pictures.
With 6 files and 2 positions each, none of 12 starts played. Completing the switch from the page made 11 play. In the other one, the last audio and video segments do not overlap, so hls.js never seeks.

**Fix.** None. A page avoids it by seeking at the first `AUDIO_TRACK_SWITCHED` instead of setting `startPosition` (12 of 12). The console's player sets no start position.

**Another origin.** nginx served ffmpeg's HLS of 12 s with B-frames and separate audio, at 1, 2 and 5 frames/s, as fMP4, as MPEG-TS and from the DASH muxer. From 11.85 s, hls.js stalled in 9 of 9, and Shaka Player ended in 9 of 9. On vodstore, hls.js stalled in 2 of the 3 files.
Where audio outlasts video by 2.5 s, ffmpeg's video playlist ends with the video, and hls.js ignores the position and plays from 0. vodstore extends that playlist, because Shaka Player would stop early, so there it stalls instead.

**Test.** `TestDamagedAndJoinedMediaPlay/LastPicture` checks the remedy in the manual. `TestVideoThatEndsSlightlyEarlyIsPadded` demanded padding that cannot be built, and is deleted.

**Cost.** None.

**What failed.** Extending the last sample to the end of the audio. The position was then buffered, but `readyState` stayed 1.
Only further pictures would help, and vodstore has no encoder. Two ways were rejected without a trial: repeating the last keyframe would show an earlier picture at the end of ordinary files, and so would, briefly, a fast repetition of the last GOP.
