# The console's player

## Problem

hls.js is not committed, yet `go build` on a machine without npm or a network must give a console that plays and seeks. No HLS engine honours
`Retry-After`, and each request for the playback path starts a stream.

## Options

| Option | Outcome |
| --- | --- |
| Load hls.js from a CDN | Fails offline, and gives a third party the page that holds the API token. |
| The browser's own HLS | Chromium 156 played our MPEG-TS and fMP4 with it, but it sends no CMCD, cannot reuse an admitted playlist, and not every browser has it. Kept as the last resort. |
| A small Media Source player for our own fMP4 | Chosen for builds without hls.js: about 200 lines with the playlist parser. |

The page requests the playback path itself, waits as `Retry-After` says plus up to 25%, and passes the text to the engine.

## Results

23 inputs (14 public test files, the demo clip and 8 generated cases) were started, sought three times if longer than 9 s, and played to the end.

| Input | Without hls.js | hls.js 1.7.5 |
| --- | --- | --- |
| Audio that starts 6 s late | Plays | Never started; plays since the ingest pads late AAC with silence |
| HEVC; MPEG-TS with mono MPEG layer 2 audio | The page names the error | The page names the error |
| All others, among them 10 s of audio in a 120 s video, audio only and a byte-range ladder | Play | Play |

## Mistakes

- The built-in player took playlist time for media time. A track that starts 3 or 6 s late then loaded the wrong segment after a seek and waited
  forever. It now measures each track's offset from its first segment.
- hls.js was given the admitted playlist by comparing URLs. CMCD changes the URL, so every viewer started two streams. The test that counts
  requests found it.
- The content security policy blocked the `data:` URL with which hls.js creates a subtitle track.
- The node list had 100 quantiles for each server: 5.2 kB a node, or 9 MB every 2 s at 1,800 servers. The fit is as clear with 12.
- Six zones in rows of four pushed 24 of 1,800 cells off the test's screen. The rows are now equal.

## Failures during playback

- With unlimited retries, hls.js never reports a 404 as fatal, so a deleted video froze. The page now ends the stream at the first refusal, and tells a delete from an expiry by a `HEAD` of the playback path.
- For the same reason, a video of unparsable segments loaded forever. Declining those retries was worse: 298 requests in 21 s instead of 32. Three such segments before the first frame now end it.
- Chromium's own HLS reports a lost connection like bad media. The page waits until the next segments load, reloads at the same position, and blames the media after three failures there.
- Firefox 153 played, resumed and reported a delete like Chromium, except that it has no HLS of its own.
