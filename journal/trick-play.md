# Trick play

**Problem.** Files and titles had no I-frame playlist or trick-mode set. Fast-forward at 16 times the speed fetched 16 viewers' bytes,
and each position of a scrub was a seek that read ahead. The manifests of stored videos do not say where a keyframe ends.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Keyframe sizes in the manifest, and byte ranges of the segments | A new format, so no stored video gets it. A truncated fragment also declares samples that it lacks, which DASH does not allow. |
| A stored track of keyframes | One operation for a picture, but 16% more space for the clip below, and again only for new uploads. |
| Scan a video at its first request | 1,800 reads before the playlist of a film. |
| A range of a read replica | One operation, but a replica's checksum covers the whole object. |
| **Derive each picture from the start of its segment** | The playlist needs only durations. The gateway reads data fragment 0, finds the sample's size in the `moof` box, reads the other fragments that it spans, and writes a new header. Block checksums verify them. |

There is one picture for each segment. The manifest does not tell an open GOP from a cut within a GOP, so neither gets trick play.
`BANDWIDTH` is the variant's, an upper bound. Pictures are cached forever under URLs that do not name the release, so a test pins their bytes.
In MPEG-TS the first design took one PES packet for one picture. A model-run attack found muxers' split pictures truncated, so the end is now found by NAL units, which also covers two fields.
A start announces them only at format level 5, because a gateway of v0.7.0 answers 403. Checked in a rolling upgrade with videos that v0.7.0 had stored.

## Cost

A 1080p file of 5.2 Mbit/s with keyframes of 427 kB and segments of 2.6 MB, on 12 emulated hard disks. Three runs on a loaded machine; one viewer, who gets a read replica within seconds.

| For each position | Disk operations | Disk time | Sent |
| --- | --- | --- | --- |
| Scrubbing, by pictures (650 kB read, none ahead) | 2.08 | 14-17 ms | 427 kB |
| Scrubbing, by video segments | 1.0-2.6 | 61-100 ms | 2,534 kB |
| Fast-forward, pictures only | 2.03 | 14 ms | 427 kB |
| Fast-forward, pictures and audio | 3.03-3.08 | 22-25 ms | 492 kB |
| Fast-forward, by segments from the replica | 0.15-0.38 | 16-17 ms | 2,599 kB |

So fast-forward saves the network 81%, but costs the disks more than a replica that is read in order. Scrubbing saves both.

**Audio.** Shaka Player keeps fetching audio during trick play. A file's audio shares an object with its video, so that would have read every segment, and ahead.
From a picture until the next video segment, a stream's audio now reads only its own fragments.

**Admission** receives a picture's disk work like that of any request. A stream gets 2 pictures a second after a burst of 60, with a deadline of 2 s, behind starts and seeks.
More are excess requests, which take only spare disk time. With 400 starts in 80 s on 12 slow disks (40 ms, small segments, one run each), 181 ordinary viewers were admitted, and 134 if every second one
scrubbed at 2 pictures a second. At up to 16 a second, 125 were. No request failed, and the slowest segment took 1.1, 2.8 and 5.8 s, for viewers who buffer 16 s or more.

## Players

| Found | Response |
| --- | --- |
| Shaka Player stalled at 32 times the speed in 1 of 7 runs with its buffer of 10 s. That holds 3 pictures, and a decoder withholds up to as many. | The manual says to raise `bufferingGoal`. Several copies of a picture in one segment would multiply the bytes, and HLS forbids them. |
| After `cancelTrickPlay`, Chromium showed 27 s of pictures that it had already queued. | The manual says to seek. |
| Shaka Player stalls on pictures of MPEG-TS with muxed audio, because the buffer lacks the audio. | That tag has no `CODECS`, so Shaka Player ignores it and fetches segments as before. hls.js uses it. |
| ffmpeg 5.1 takes a trick-mode set for an ordinary stream. With `-map 0` it stopped at the last picture, lost 46 of 720 frames, and exited 0. | A start with its `User-Agent` announces no trick play, and the set has [a final picture](bugs/trick_mode_truncates_ffmpeg.md). |

Checked once, outside the suite: dash.js 5.3.0 and Chromium's own HLS play and seek without requesting a picture, and `createIFramePlayer` of hls.js shows one for a file, a title and a transport stream.
The console keeps the browser's controls, whose seek bar reports no pointer position, so it has no previews.
