# join_gap_stalls_native_player

**Found by** a model-run comparison of releases in Chromium.

**Symptom** In a build without hls.js, `/watch` stalls at the join of two transport streams if the second one's video starts 0.4 s or more after its audio. It passes 0.2 s, and hls.js passes 1.4 s.
v0.6.0 stalls too. One join of recordings cut at random packets played before the fix of [join_shows_pictures_early](join_shows_pictures_early.md) and stalls since, because it is no longer remuxed.

**Cause** The audio is continuous, so the stream is served as MPEG-TS. Chromium's native HLS player does not skip the gap between the pictures.

**Fix** Open. The earlier fix stays, because its bug affected all players. Remuxing every such stream is untried, and playback of a remux may fail where the audio format changes.

**Test** `TestConcatenationWithAPictureGapNeedsARemux` in `internal/format/media`, an expected failure.
