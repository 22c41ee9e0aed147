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
