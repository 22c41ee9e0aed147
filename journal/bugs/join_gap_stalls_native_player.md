# join_gap_stalls_native_player

**Found by** a model-run comparison of releases in Chromium.

**Symptom** In a build without hls.js, `/watch` stalls at the join of two transport streams if the second one's video starts 0.4 s or more after its audio. It passes 0.2 s, and hls.js passes 1.4 s.
v0.6.0 stalls too. One join of recordings cut at random packets played before the fix of [join_shows_pictures_early](join_shows_pictures_early.md) and stalls since, because it is no longer remuxed.

**Cause** The audio is continuous, so the stream is served as MPEG-TS. Chromium's native HLS player does not skip the gap between the pictures.

**Fix** A stream whose pictures pause for over 0.2 s at a join is remuxed, and Chromium's own player then reaches the end. It stays MPEG-TS if its audio format changes, because a remux declares only one, or if the remux refuses it.
That rest is the player's fault: for the same two recordings, at 48 and 44.1 kHz, it also never ends ffmpeg's HLS on nginx, where it passes the join and stalls at the last frame. hls.js plays vodstore's to the end.

**Test** `TestConcatenationWithAPictureGapNeedsARemux`, and `TestDamagedAndJoinedMediaPlay/PictureGap` in Chromium's own player.
