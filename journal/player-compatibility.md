# What hls.js and Chromium need

**Problem.** ffmpeg accepts output that a browser does not, so `test/player` runs both on each of its
inputs: 54 in ffmpeg and 49 in hls.js 1.7.5. These cases changed the design.

| Observation | Tried | Result |
| --- | --- | --- |
| With audio 6 s late, playback never starts: `readyState` stays 1 | Add the delay to the first audio `EXTINF` | No effect |
| | Prepend silent AAC frames above a delay of 1.5 s | 6 s plays. A delay of 1.5 s still hangs, so the guess that hls.js jumps gaps up to 2 s was wrong |
| | The same from 0.95 s after the video's first decode time | Chosen. 0.7 s and 0.88 s play unpadded. Other codecs get a warning and a command |
| MP2 in MPEG-TS, ffmpeg's default, fails with "no level with compatible codecs" | Declare `mp4a.40.34` (MP3) instead of `mp4a.40.33` | Chosen, with a warning. Stereo plays. ffmpeg's 384 kbit/s mono is not valid layer 2, and Chromium rejects it |
| A player drops a variant if it lacks any of its codecs | One audio group and variant for each codec | AAC with AC-3 plays in Chromium. ffmpeg lists the video once for each variant |
| Audio 1 s before the video gives a non-fatal `bufferAppendNoProgress` | Nothing: showing the first frame early would change its time | A warning that this audio is skipped |
| Matroska rounds times to 1 ms, so AAC frames last 21 or 22 ms | Snap to the codec's frame duration within 1.5 ticks | Chosen. Real gaps are kept |

## Two test failures that were not the server's

- Switching the rendition during a seek sometimes left `videoWidth` at the old size, although the new
  segments were buffered. Go's static file server showed the same in 10 of 18 runs. The test now
  switches, waits for the segments and then seeks: 12 of 12 runs passed.
- ffmpeg gave the first two audio frames of an audio-only transport stream the same time when it read
  the playlist, but not when it read the file. The bytes are the same, so the time comparison omits the
  first 30 audio frames of transport streams. Their hashes are still compared.
