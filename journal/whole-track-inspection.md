# Inspecting whole tracks

**Problem.** Captions that began after frame 2,000 were not declared. Reading the demuxers for other properties that came from a prefix found six more.

| Property | Was taken from | Is taken from |
| --- | --- | --- |
| Captions, HDR in an SEI | 2,000 frames and 4,000 keyframes, 4 KiB of each unit | Every picture, 64 KiB of each unit |
| Open GOPs | 4,000 keyframes | Every keyframe |
| Profile, level and size in the playlist, and their warning | The first SPS | The highest of every SPS with a defined profile |
| The streams of a transport stream | The first PMT; later ones only for standard audio | Every PMT, also for video and for warnings |
| Audio in a private stream | Its first PES packet within 16 MiB | Also a later first packet, or three in a row |
| MP3 and Dolby headers | 16 frames | The first valid one |
| The substreams of Dolby silence | The first frame | The first valid sample |

The configuration of VP9, AV1 and audio is still the container's or the first frame's, since an init segment has only one. Only the units before a picture's first slice are read.

## Options

| Option | Outcome |
| --- | --- |
| Read each picture's start after the emission, where the prefix was read | Not built: one read for each frame would lie on the critical path |
| Inspect each object in memory as it is emitted | Not built: titles need the result before their emission, so they would keep a second mechanism |
| Read beside the emission, as the verification does | Chosen. The demuxer of a transport stream already sees every picture, so its remux now reads nothing again |

## Mistakes

- Random test samples parsed as an SPS and raised the profile, which changed how a title's parts were paired. An SPS now counts only with a defined profile and level.
- A stream that begins late needs a remux, which has limits of its own. So the scan continues, and its result is served if the remux refuses the file.

## Cost

Before and after, alternately, on 6 cores of a heavily loaded machine, so only CPU times are reliable. `BenchmarkRemuxFile` has the media code alone. The uploads compare 6c644661 with a build that also has other changes.

| File | Benchmark, CPU s/GB | Upload, gateway CPU s/GB | Upload, MB/s |
| --- | --- | --- | --- |
| MP4, 4 Mbit/s | 1.06-1.27 to 1.21-1.31 | 3.69-3.81 to 3.40-3.95 | 480, 281, 253 to 451, 245, 202 |
| MP4, 0.5 Mbit/s | 1.70-1.88 to 2.04-2.50 | 4.37-5.68 to 4.71-5.15 | 204, 154, 192 to 175, 170, 153 |
| MPEG-TS, 4 Mbit/s | 0.74-0.79 to 0.73-0.75 | 3.49-3.63 to 3.38-3.73 | 215, 243, 273 to 256, 245, 334 |

MP4 costs about 0.15 to 0.3 s/GB more, which is 4 to 7% of the gateway's CPU time for an upload. 56 ordinary files got the same objects and playlists as before, and none of 300 damaged or joined transport streams is newly refused.
