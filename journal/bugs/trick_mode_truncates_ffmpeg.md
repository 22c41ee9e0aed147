# trick_mode_truncates_ffmpeg

**Found by** the black-box check of the clients and connectors.

**Symptom** `ffmpeg -map 0 -c copy` of a DASH link with another `User-Agent` than its default kept 502 of 600 frames, and exited with 0.

**Cause** ffmpeg takes a trick-mode set for an ordinary stream, and ends all streams when any has no further packet. The last picture was up to a segment before the end.

**Fix** The set has one more picture, which repeats the last one at the end of the video. It is derived like the others, so stored videos get it. ffmpeg's default `User-Agent` is still offered no set.

**Test** `TestFinalPictureRepeatsTheLastKeyframeAtTheEnd`, and `FastForward` of `TestDASHSubtitlesTitlesAndDRMPlay`, which also plays the set to its end in Shaka Player.

**Cost** A copy with another `User-Agent` has the pictures as a further video stream. The new picture is announced from format level 6, because v0.8.0 answers it with 403.

**Rejected** An option of the link, which would remove trick play from existing links.
