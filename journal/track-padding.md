# Tracks that do not cover the timeline

**Problem.** v0.4.0 accepted files that then stalled, played out of sync or played without sound, mostly
without a warning. The tests had missed them: they sought across each file instead of playing it, used
10 s clips that fit any buffer, and skipped the audio check when hls.js reported no audio codec.

The observations are from hls.js 1.7.5 and Shaka Player 5.3.8 in Chromium. Sound was timed with an
`AnalyserNode` against `currentTime`, at normal speed, in single runs of 30 generated files.

| Observation | Tried | Result |
| --- | --- | --- |
| Chromium plays audio frames back to back, so after a gap of 0.8 s the sound is 0.8 s early | Track the decoded duration against the timestamps; insert silent frames, and drop frames at overlaps | Chosen. The tone resumed at 6.34-6.44 s for 6.3 s, with AAC, MP3, MP2, Opus and FLAC; 0.07 s of that is the video's decode lead |
| | A tolerance of 50 ms | Padded every fragmented MP4 from ffmpeg, whose first audio frame is 62 ms too long. Now 80 ms |
| Shaka ends at its shortest playlist, without an error: at 32 s of 40 s | Pad only beyond 8.5 s, on the guess that the buffer size is the only limit | Wrong. Tracks are padded beyond 3 s, and below that the last `EXTINF` is extended |
| Shaka moves each track's first decode time to 0, so audio that is 0.7 s late plays 0.7 s early | `EXT-X-PROGRAM-DATE-TIME` | In sync, but Shaka truncates the playlists before it applies the dates, and 3 of 3 files never ended. Not committed |
| | Silence from a delay of 0.125 s | Chosen: 0.77 s in hls.js and 0.78 s in Shaka |
| The video ends long before the audio | Repeat the last keyframe once a second | Chosen, within a budget of the file's size or 64 MiB. A start in the last 2 s hung until the last second had 16 frames |
| With B-frames, a pause of 20 s becomes the duration of a frame after it, and hls.js never ends | Postpone decode times to at most 0.1 s before the next presentation | Chosen. It replaced a special case for the first frames of slides |
| Matroska got decode times that were early by its longest pause: 60 s for a 40 s file | Delay by a number of frames, as encoders do | Chosen |
| MP3 in fragmented MP4 is silent | Packed audio (`.mp3` with an ID3 timestamp) | Shaka plays. hls.js still drops the group, because it tests the codec in `audio/mp4` |
| | Also omit `CODECS` from that variant | Chosen. ffmpeg times packed segments after the first up to 0.12 s late, because of its read buffer |
| With `VIDEO-RANGE=PQ`, Shaka refuses a video on a device without HDR (error 4032) | Nothing: Apple requires the attribute | A warning with a tone-mapping command |

## Transport streams

| Option | Result |
| --- | --- |
| Insert PES packets with silence and parameter sets | Not built: a second implementation of all padding |
| Remux every stream to fragmented MP4 | Not built: regular streams would lose the upload that overlaps its transfer, and need two recipe steps for each packet |
| Remux only irregular streams | Chosen. `track.UnitStream` presents NAL units with lengths and frames without ADTS headers, and also serves Matroska with start codes. A large upload starts over when the scan finds the first irregularity |

A concatenation with AAC is irregular too: its priming frame overlaps by 27 ms, which is fatal in Shaka.

## Formats

A new manifest version would be unreadable for v0.4.0 gateways during an upgrade. HDR, Dolby Vision and captions
are therefore stored in the name field of the video rendition, which those gateways ignore. Warnings stay
in the manifest instead of the catalog, so stored videos have them too; a list of 1,000 records omits them.

## Commands that did not work

Running each printed command found these: AAC from a `5.1(side)` source has a program config element; `-c copy`
to MP4 fails for VP8; and the packaging command fails on AAC from a transport stream. By reading, `-g 96` is 96 s at
one frame a second, and no command can recover a file without its `moov` box or an encrypted one.

## Left

- hls.js never starts at a position in or after the last picture ([start_in_last_picture_stalls](bugs/start_in_last_picture_stalls.md)).
- E-AC-3 with several substreams, object audio or several frames in a sample has no silent frame here, so its gaps get a warning.
- Dolby Vision and captions are tested with constructed boxes and SEI units only, and nothing in Safari.

## The rules after v0.7.0

These apply to playback only. The download is unchanged. A transport stream needs no repair for audio that starts within 0.9 s of its video and ends within 2 s.

| Source | Playback |
| --- | --- |
| Audio that starts over 0.125 s late, ends over 0.25 s early, or drifts by 0.1 s through gaps or overlaps | Silent frames are inserted, or frames dropped |
| Video that starts over 0.25 s late or ends over 3 s early | The nearest keyframe is repeated; in H.264 and HEVC, only an IDR picture |
| Subtitles with unsorted cues, decimal commas or missing blank lines | Valid WebVTT in order |
| A WebVTT part with `X-TIMESTAMP-MAP` | Its `LOCAL` time is the start of the video |
| A start within a GOP | Begins at the first keyframe |
| Parameter sets only in the stream; start codes; `hev1`, `avc3` or a malformed sample entry | A conforming init segment |
| An aspect ratio only in the SPS of MP4 or a remuxed transport stream | The init segment declares it |
| A transport stream with frames without a timestamp: over 5%, or any if it needs another repair | Their times are interpolated in presentation order; 415 if over 5% lack one and that order is unknown |
| A transport stream whose first picture is shown over 0.95 s after both its decode time and the start of the audio | The first keyframe is repeated |
| Video or audio that only a later table of a transport stream declares | Served and padded |
| A transport stream with lost packets | Damaged frames are omitted, and duplicate packets. So are the pictures up to the next keyframe, if that is within 5 s, they are a minority, and the video is not H.264 with open GOPs. No repair if the audio format changes, or if the counters seem wrong: most pictures have a gap, or three or more gaps all end at the same value. Up to 3 consecutive wrong counters are ignored if the sequence resumes, and so is a jump within a picture whose declared length is complete, or that other PIDs share. Any other jump counts as a loss |
| Concatenated transport streams | One timeline; the picture stands still while audio outlasts or precedes it |
| Concatenated fragmented MP4 recordings | One timeline; 415 if their parameters differ |
