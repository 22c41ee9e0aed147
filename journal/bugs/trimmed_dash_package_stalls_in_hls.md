# trimmed_dash_package_stalls_in_hls

**Found by** a model-run check of packages in Chromium.

**Symptom.** hls.js 1.7.5 stalls 0.3 s before the end of the HLS playlists generated for this package, whose upload has no warning. Shaka Player plays its MPD to the end.

```sh
ffmpeg -ss 3.3 -i film.mp4 -c copy cut.mp4   # 1.3 s after a keyframe
ffmpeg -i cut.mp4 -c copy package/manifest.mpd
```

**Cause.** Chromium applies the edit lists of the init segments, and hls.js does not. If a track's last segment is shorter than its trim, hls.js finds no part of it in the buffer, and never signals the end.

**Fix.** Partial. The playlist of such a track ends with a generated file that concatenates its last segments and outlasts the trim. The MPD and the edit lists are unchanged.
Of 10 trimmed packages, 5 stalled for this reason, and all 5 then ended. Two of them still stalled in 1 of 48 further runs. The built-in player also starts if the trim removes a whole first segment.

**Test.** `TestLastSegmentOutlastsTheTrimOfItsEditList`. `TestVideoThatIsTrimmedWithinAGOPGetsAWarning`.

**Cost.** Those segments are stored twice, up to 256 MiB in a package. Stored packages are unchanged.

**What failed.** A package whose video is trimmed by 7 s and whose last segments outlast their trims still stalls in some runs, as it did before.
hls.js finds most of the last video segment unbuffered, loads it three more times, and marks it as a gap. Removing the edit lists would desynchronize tracks with different trims, so a fix needs rewritten segments.

**Another origin.** The rest is the fault of hls.js. With 7 s trimmed from a GOP of 8 or 10 s, it never started in 16 of 16 runs on vodstore, and in 16 of 16 on nginx with the playlists of ffmpeg's `-hls_playlist 1`. Shaka Player played the MPD on nginx and vodstore's HLS to the end, from the second GOP.
The stall before the end was not reproduced on either. The package plays as DASH, so it is not refused; its upload gets a warning with the trim and a command.
