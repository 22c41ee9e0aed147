# packed_mp3_fails_in_native_player

**Found by** a model-run comparison of releases in Chromium.

**Symptom** In a build without hls.js, `/watch` does not start an MP4 file or a remuxed transport stream with MP3 audio. hls.js plays both.
v0.6.0 fails too. The fix of [late_first_picture_stalls_start](late_first_picture_stalls_start.md) remuxes more streams, so one at 1 frame/s with MP3 that played now fails.

**Cause** Packed audio has no init segment, so the console uses Chromium's native HLS player, which reports `CHUNK_DEMUXER_ERROR_APPEND_FAILED`.

**Fix** The built-in player appends `.mp3` segments to an `audio/mpeg` source buffer, at the times in their ID3 tags. Such a playlist has no `CODECS`, so it finds the video's codec in the init segment.

**Test** `TestConsole/PackedAudio`.
A package with packed MP3 beside MPEG-TS video, which the built-in player cannot demultiplex, is served unchanged, and the fault is Chromium's: from nginx, its own player never starts either, and hls.js plays it.
`TestReleaseBuildPlaysWithItsHLSScript` plays it in a release build. No maintained Go module that embeds hls.js was found, so `go build` alone still lacks it.

**Cost** The player requests that init segment twice.

**What failed** The first fix missed a package whose only playlist lists `.mp3` segments, which has neither `CODECS` nor an audio group.
