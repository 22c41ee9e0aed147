# The same tracks, roles and times in HLS and DASH

## Problem

Each generated manifest lost something without a warning. A forced subtitle track became an ordinary one. HLS for an MPD played its first audio, even a commentary, and
dropped subtitles in MP4. It copied the MPD's nominal 5 s for segments of 8.3 s, so Shaka Player ended a 20 s video at 15 s. A WebVTT file cut from a transport stream
showed a cue at 12 s in HLS and at 2 s in DASH.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Roles of a single file | An unused field of the manifest, which older nodes would ignore. It needs no gate, but makes the format harder to read. | Manifest version 3, only for files that have roles, and only once every node reads it. |
| Attributes that a user sets | PAX records of the title's archive, which an older gateway drops in an edit and a directory cannot have. | A JSON file among the parts. An edit already copies it, and a download and upload keep it. |
| Matroska's default flag | Obey it always. It is set unless a muxer clears it, so many files would start with subtitles on. | Obey it unless several subtitle tracks all have it. |
| Durations for an MPD without a timeline | Stretch the last segment. Playback reaches the end, but seeks miss. | Read each segment's `moof` boxes at ingest. This also tells a template with fewer, longer segments from a missing file. |
| `X-TIMESTAMP-MAP` in a part | Rewrite `MPEGTS`. DASH players ignore the header or apply it differently. | Remove it. A file that needs no repair keeps its bytes, and so its cache key. |
| The same in a package | Rewrite the file. Packages are served unchanged. | Warn if it does not match the media's start, and give a generated MPD a copy whose times count from that start. |
| WebVTT in MP4 | List it in the playlist. HLS does not define it. | Convert it to one WebVTT file. TTML gets a warning. |
| On-demand WebM | Store the file in 16 MiB parts, which a seek would read whole. | Parse `Cues`, so that each object is a segment with a deadline. |

## Found with real players

Packages from Shaka Packager 3.4.2 and ffmpeg were played in hls.js, Shaka Player and dash.js.

- Measured durations were not enough. With `-use_timeline 0`, ffmpeg's last audio segment can be one frame of 23 ms, which the edit list moves out of its interval. hls.js then stalls
  0.2 s before the end. The playlist now omits a last audio segment under 0.1 s.
- A wrong guess: dash.js seemed to load only the first WebVTT segment, and merging all segments did not help. The check played at four times the speed, at which dash.js can miss cues.
  At normal speed it shows them all, so segments are merged only if their times need a shift.
- dash.js cannot load the `SegmentList` without a duration that Shaka Packager writes for some subtitles. It fails alike on a static file server, and an uploaded MPD is served as it is.
