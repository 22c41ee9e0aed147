# trimmed_dash_package_stalls_in_hls

**Found by** a model-run check of packages in Chromium.

**Symptom.** hls.js 1.7.5 stalls 0.3 s before the end of the HLS playlists generated for this package, whose upload has no warning. Shaka Player plays its MPD to the end.

```sh
ffmpeg -ss 3.3 -i film.mp4 -c copy cut.mp4   # 1.3 s after a keyframe
ffmpeg -i cut.mp4 -c copy package/manifest.mpd
```

**Cause.** The edit lists of the init segments trim 1.3 s. hls.js reports a duration of 11.08 s, but Chromium's buffer ends at 9.68 s. Without the edit lists, the package plays to its end. `needsPeriodTiming` detects only a trim that the MPD declares.

**Fix.** Open. Omitting the playlists would take all HLS playback from such a package. A fix needs init segments without edit lists for HLS, which keep the tracks synchronized.

**Test.** `TestDASHPackageTrimmedByEditListsIsDetected`, an expected failure.
