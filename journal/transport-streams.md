# M2TS, and recordings that are cut, unfinished or concatenated

**Problem.** A transport stream was stored as its own segments, which had to concatenate to the source.
That refused M2TS (camcorders, Blu-ray), a recording that begins or ends within a packet, and a timestamp
jump. Unfinished Matroska and fragmented MP4 files, which recorders write so that they survive a crash,
were refused as truncated. The stored formats had to stay as they were, with one copy of each packet.

## Options

| Option | Result |
| --- | --- |
| Serve 192-byte packets | Not built: RFC 8216 requires 188 |
| Store the source, and strip arrival times while serving | Not built: it needs a manifest field that v0.3.0 gateways reject, and a copy on the read path |
| `EXT-X-DISCONTINUITY` for a jump | Not built: it needs a manifest field too |
| Store the served packets, and restore the source with the recipes of MP4 | Chosen. Arrival times, partial packets, unserved streams and the original timestamps are residual. The read path is unchanged |

## Cost

160 s of H.264 and AAC at 21 Mbit/s from ffmpeg, on 4 shared cores at a load average of 70-100. The rate
is `BenchmarkRemuxFile`, three runs, old and new alternately. The times are curl against a local cluster.

| Source | Before, MB/s | After, MB/s | Upload, s | Download, s | Fragments ÷ 1.5 ÷ source |
| --- | --- | --- | --- | --- | --- |
| MPEG-TS, 428 MB | 3,429-3,750 | 3,004-3,770 | 1.2 (one run) | 0.9 (one run) | 1.00003 |
| The same, cut within a packet | refused | 692-750 | 1.4-3.4 | 0.9-1.0 | 1.00005 |
| M2TS, 438 MB | refused | 263-271 | 2.9-3.3 | 1.5-1.6 | 1.0085 |
| Matroska | 1,433-1,535 | 1,378-1,574 | | | |
| MP4 | 1,601-1,730 | 1,653-1,846 | | | |

An M2TS recipe has two steps for each packet, so its window is about 5.5 MB. Compressing the recipes, once
to store and once to verify them, is 36% of the CPU time. A step with a stride would remove that, but is a
new recipe version. At 100 times real time it was not worth one. The residual is read through a buffer,
or each arrival time would be a system call.

## What 72 generated files showed

Each was uploaded, and each accepted one downloaded, compared with ffmpeg and, without Dolby audio, played in hls.js.

| Observation | Decision |
| --- | --- |
| ffmpeg declares AAC and MPEG audio as private data in M2TS, and DVB does so with AC-3 | The first frame decides the type, and segments get a new PMT. The source's PMTs must then be left out, because hls.js reads every one |
| Matroska that starts within a GOP never starts in hls.js; the warning had said only that a seek may fail | All tracks start at the first keyframe, as in a transport stream |
| Audio with cover art as a video track was refused for its picture | An unserved video track of one frame is ignored |
| The recommended command failed on cover art and on odd sizes | `-map 0:V` and `crop` |
| Chromium's MediaRecorder writes VP8 by default, and H.264 in Matroska without `CodecPrivate` | Still refused, with a command |
| PCM audio is stored but not served | Unchanged. Browsers take no PCM in fragmented MP4, and FLAC would be a second copy |

Sync bytes alone do not locate a packet: the first byte of an M2TS arrival time can be 0x47 for 0.6 s. The offset with
the most consecutive continuity counters is chosen. A stream that begins with null packets has none, which a test
found, so those count too.

One shift applies to all streams from the packet that first jumps. Separate shifts would lose the offset
between audio and video. The video decides the new time, so the audio's priming frame overlaps by about 27 ms.

## Unfinished MP4 and Matroska files stay refused

`e6b4fae` also accepted them with a warning, up to the last complete sample. That was removed: an interrupted copy of a fragmented MP4 looks
exactly the same, and would replace a complete version with a 201 that no script questions. The refusal names a remux command that salvages the
recording, and a test runs it. A transport stream is different: it has no defined start or end, and captures normally stop within a packet.
