# What hls.js and Chromium need

**Problem.** ffmpeg accepts output that a browser does not, so `test/player` runs both on its
inputs, with hls.js 1.7.5 as the browser's player. These cases changed the design.
[track-padding.md](track-padding.md) has since replaced the thresholds for delays and decode times.

| Observation | Tried | Result |
| --- | --- | --- |
| With audio 6 s late, playback never starts: `readyState` stays 1 | Add the delay to the first audio `EXTINF` | No effect |
| | Prepend silent AAC frames above a delay of 1.5 s | 6 s plays. A delay of 1.5 s still hangs, so the guess that hls.js jumps gaps up to 2 s was wrong |
| | The same from 0.95 s after the video's first decode time | Chosen. 0.7 s and 0.88 s play unpadded. Other codecs get a warning and a command |
| MP2 in MPEG-TS, ffmpeg's default, fails with "no level with compatible codecs" | Declare `mp4a.40.34` (MP3) instead of `mp4a.40.33` | Chosen, with a warning. Stereo plays. ffmpeg's 384 kbit/s mono is not valid layer 2, and Chromium rejects it |
| A player drops a variant if it lacks any of its codecs | One audio group and variant for each codec | AAC with AC-3 plays in Chromium. ffmpeg lists the video once for each variant |
| Audio 1 s before the video gives a non-fatal `bufferAppendNoProgress` | Nothing: showing the first frame early would change its time | A warning that this audio is skipped |
| Matroska rounds times to 1 ms, so AAC frames last 21 or 22 ms | Snap to the codec's frame duration within 1.5 ticks | Chosen. Real gaps are kept |

## Files that no test had used

About 165 further files, from ffmpeg 5.1 and 9.0, were uploaded, downloaded, and played in Chromium from
the start, the middle and the end. Every download was identical. These cases did not play correctly.

| Observation | Tried | Result |
| --- | --- | --- |
| hls.js never starts a transport stream that begins within a GOP, or whose audio leads by over 0.9 s | Start the first segment at the first keyframe | Chosen, with a warning. The source keeps those bytes |
| hls.js never starts 1 frame a second with B-frames and audio: it waits at the first decode time, 2 s before the first picture | Negative composition offsets | Not built: ffmpeg 5.1 shifted the video of sources that have them |
| | Decode the first frames 1 ms apart | Chosen. No presentation time changes |
| With English AAC as the default and German Opus, hls.js plays German: it prefers the codec, and each group had a default | One `DEFAULT=YES` in the whole playlist | Chosen |
| The console's audio menu lacks the tracks of other codecs | `setAudioOption` | The video never ended |
| | Also flush the buffers with `currentLevel` | Stalled at 3.3 s with 4.8 s buffered, in a clip of one GOP |
| | Also recreate the buffers with `recoverMediaError` | Chosen: 6 of 6 runs played to the end |

Reading RFC 8216 beside the output found five attributes that no player had complained about:
`BANDWIDTH` did not follow section 4.1, `FRAME-RATE` was the average instead of the maximum, `CHANNELS`
was 2 for mono AAC, `AUTOSELECT` was repeated within a language, and `EXT-X-INDEPENDENT-SEGMENTS` was
declared for HEVC with open GOPs. All but `AUTOSELECT` are stored in the manifest, so a video that was
uploaded earlier keeps its old values.

## A track name is not only a quoted string

Replacing quotes and control characters, as RFC 8216 requires, was not enough. hls.js finds tags with
regular expressions that are not anchored to a line, so a Matroska track named `#EXT-X-STREAM-INF:…`
replaced the real variant. By its source, it also ends a line at U+2028 and substitutes `{$name}`, and
ffmpeg reads a final backslash as an escape of the closing quote. Names are sanitized when the playlist
is rendered, so stored videos are covered too.

## Two test failures that were not the server's

- Switching the rendition during a seek sometimes left `videoWidth` at the old size, although the new
  segments were buffered. Go's static file server showed the same in 10 of 18 runs. The test now
  switches, waits for the segments and then seeks: 12 of 12 runs passed.
- ffmpeg gave the first two audio frames of an audio-only transport stream the same time when it read
  the playlist, but not when it read the file. The bytes are the same, so the time comparison omits the
  first 30 audio frames of transport streams. Their hashes are still compared.
