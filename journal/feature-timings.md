# Every feature through every interface

**Problem.** [Earlier timings](component-timings.md) used single files of ordinary bitrates. Titles, long videos, packages of many files and batches had not been compared with a roofline.

**Method.** `vodstore up` with its defaults, and its 22 processes and the client on 4 cores of a shared virtual machine (load average 50 to 160). Equal runs differ by up to a factor of 2,
so only large ratios mean anything. The media are ffmpeg's test sources. `curl` includes 15 ms of process start, and the CLI 55 ms, most of it the package initializers of etcd and gRPC.

## Survey

Seconds, one run each, on disk. Rows are of 9197156; figures with * are of 2f9d050, when the machine was about twice as slow.

| Input | SHA-256 | Upload: curl | CLI | Go | Download: curl | CLI | Go |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 s, 0.5 MB: MP4, Matroska, MPEG-TS | 0.01 | 0.06-0.10 | 0.10-0.13 | 0.07* | 0.03 | 0.07 | 0.02* |
| 240 MB at 2 Mbit/s: the same, and HLS with 10 s segments | 0.25 | 0.8-1.1 | 0.8-1.1 | 1.8*, tus 2.5* | 0.5-0.8 | 0.6-0.9 | 2.6* |
| 2.2 GB MP4, cluster in tmpfs (`cp` 1.8; the gateway's peak memory 187 MB) | 2.0* | | 15* | | 6.0* | 8.7* | 8.7* |
| 10 h in 240 MB: MP4, Matroska | 0.2 | 2.9, 3.7 | 3.1, 4.2 | | **7.1, 7.7** | 6.2, 6.5 | |
| HLS, 36,000 segments of 1 s | 0.4 | 2.0, `tar` 0.8 | 3.3 | 5.8* | **26** | 25 | |
| DASH, 29,000 segments of 1 s | 0.1 | 1.5, `tar` 0.5 | 2.4 | | **22** | 20 | |
| Title of 2 renditions, 936 MB | | | 4.4 | | 3.5 | | |

| Operation | curl | CLI | Go |
| --- | --- | --- | --- |
| Playlists and MPDs of 4 to 10 h; a stream's first three chunks | 0.02-0.06 | | 0.10-0.24 |
| A range of 1 MB; `ffprobe` of a 10 h MP4 link (0.40 locally) | 0.05-0.18; 0.59 | | |
| List or search 500 videos | 0.03 | 0.09 | 0.02 |
| Status; info, rollback, versions, backup | 0.02 | 0.06-0.08 | 0.004-0.03 |
| 500 clips: upload, skip, verify, delete | | 15, 0.9, 1.8, **12** | |
| 3 million view counts | | 15 | 7.5 |
| Import 500 clips, 936 MB, 29,000 keys from an S3 server on the same cores; again | | 22*, 6.4*, 14*; 0.9*, 0.1*, 1.6* | |
| Drain a node, with the 15 s for which moved fragments stay readable | | 20* | |

The interfaces differ little. The gaps were in the gateway. Restore was not timed, and neither were lists of a large catalog.

## Changes

408174b and 2f9d050 alternately, on a new cluster in tmpfs each time. "Hard disks" are 4 emulated ones in each node, with 10 ms and 200 MB/s. Both versions' edits gave the same SHA-256.

| Seconds | Before | After | Change |
| --- | --- | --- | --- |
| Download the 936 MB title | 12.7, 11.5, 12.0 | 2.2, 1.8, 3.2 | 1 |
| Download 250 MB of HLS that `tar` archived in directory order | 1.44, 1.46, 1.36 | 0.50, 0.52, 0.61 | 1 |
| Download 5 minutes at 6 Mbit/s with 6 audio tracks and a subtitle, hard disks | 16.8, 15.3, 18.5 | 1.9, 1.7, 2.2 | 2 |
| Add a subtitle to it | 19.3, 19.5, 20.3 | 3.1, 3.4, 3.8 | 2, 3, 4 |
| Add one to the 936 MB title, hard disks | 12.9, 8.7, 11.6 | 6.9, 6.4, 10.3 | 3, 4 |
| Upload that title | 7.6, 7.0, 8.6 | 7.3, 6.4, 7.6 | 4 |
| Upload the 10 h Matroska file | 6.7, 6.0, 7.4 | 4.6, 3.6, 5.0 | 5 |
| `delete` of 200 videos | 7.4, 4.4, 4.8 | 1.3, 1.7, 2.2 | 16 at a time |
| 1 million view counts | 6.4, 4.5, 7.7 | 4.5, 4.7, 5.9 | No regular expressions; within the noise |
| Download the 936 MB title, hard disks | 3.7, 3.8, 4.9 | 4.3, 4.2, 5.0 | None intended; another pair gave 4.6 and 3.0 |
| Download the 240 MB MP4 file; on hard disks | 0.5-0.7; 1.7-2.2 | 0.5-0.7; 1.7-2.0 | None intended |

1. **Read-ahead follows the recipe.** It assumed that object i+1 follows object i. A title stores each track separately, so each switch between video and audio discarded up to 32 objects that had been read.
2. **A title's download retains one object for each track.** With 5 objects and 7 interleaved tracks, each 256 KiB chunk read its objects again. The first attempt to show this failed, because six copies of one audio track are stored once.
3. **An edit spools the old source in 4 concurrent ranges**, and the new archive is a view of that file. An edit now takes about as long as an upload of the title, which is its floor while [versions share no files](titles.md).
   SHA-256 alone would take 0.7 s.
4. **Three tracks are hashed at once.** By itself, `media.Open` of the title takes 0.95-1.03 s instead of 1.19-1.30.
5. **One read covers nearby samples.** `pread` was half of the gateway's CPU time for that file.

## Not changed

- **Tiny segments download at 0.7 ms each.** Where nodes ask for [windows](windows.md), as they did here, a download reads one object at a time, with 8 requests. Change 1 was expected to fix this and did nothing.
  A request for several blocks would, but it changes the protocol for videos of 50 kbit/s, which already download over 1,000 times faster than they play.
- **Reading the next object during the client's write**, one read at a time, was built for windows and dropped. The title took 2.0-3.0 s against 2.5-2.9 (four runs each), and 2.8 against 3.0 on hard disks.
- **Hashing tracks while the objects are sent** could save up to 1 s/GB more. Paths and the removal of identical tracks depend on the hashes, so the layout would have to be made twice.
- **40 million view counts.** Once the table was full, each batch took about 5 s, the gateway's timeout, and some got 503. The cause was the search for a page's lowest count, which 408174b changed. The load was not repeated.
