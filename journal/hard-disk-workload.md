# A four-minute trial that stands for 40 million videos on hard disks

**Problem.** The older scenarios have one bitrate, 480 videos and disks that charge for each fragment. Their efficiency of 0.95 counted
segments that nobody played, and any cache or read-ahead window looked good there, because three viewers watched each video.

## Popularity

48 of 1,800 servers hold every 37.5th video: 1.07 million. With Zipf 0.8, the first has 3.6% of the starts, and only about 200 have
more than one viewer. Uploading a million videos for each trial is impossible.

| Option | Result (calculated) |
| --- | --- |
| Zipf 0.8 over 4,000 videos | A cache of 570 videos (this fleet's share of 6.4 TB) hits 61% of the time; production's hits 20% |
| Upload only the videos that the drawn sessions use | Exact, but about 8,000 videos that change with load and duration. Ranks 100 to 570 start once in 100 to 500 s, so no cache warms up in a trial |
| The true head, and a flat tail from where they cross | 24%: a video of the flat tail is three times as popular as production's rank 570 |
| **8 true videos, and a flat tail in rotation** | 20% for an ideal cache, which a test checks |

Drawing the tail at random would put two viewers of a video within one window of each other about 7% of the time. In rotation, a
video's starts are 160 s apart, and only seeks bring viewers together.

What remains too favourable: 4,000 manifests fit in a gateway, and 1,000 files stay open on a node, so few starts are cold.
What is too harsh: at a scale of 1/1,000, manifests, playlists and checksums keep their size, and 2 kB take 10 ms.

## The initial population

All residents used to join at once. With windows, each needs 8 operations of 30 ms for its first segment, which is a backlog of 27 s
at 115 viewers for each disk, and their windows then end in waves. Extra channels during a preroll, as in the older scenarios,
would be extra disks with other files. Instead the residents join during a 2-minute ramp on the real disks, at a rate that falls
exponentially, as the spare capacity does. This also works on disks that are not injected. A refused resident retries each second.
The first ramp, of 90 s with a time constant of 36 s, saturated the disks for a minute at 78% load, and 2,500 requests timed out.

## Draining buffers

A third of the players hold up to 320 s, which could absorb an overload for minutes. The first version therefore counted the deficit from
each buffer's own highest level. That was wrong once gateways paced long buffers on purpose: 18 viewers for each disk failed at 0.046 s/s
on disks 68% busy, while 26 passed. The deficit again counts from 26 s, and the initial population keeps 30 s at most, so the disks
have read every longer buffer during the trial. Policies without pacing start with full buffers, which is their steady state.

## The baseline before windows

Commit `519d058` has physical disks and admission by disk time, and reads one block in each operation. It ran with `--seek-ms 0`, so that
seek order gains nothing, under the generator of `90b579f`. Cells are the playing viewers for each disk of seeds 1 to 3; bold ones failed.

| Scenario | Offered | Measured | Operations for each played segment |
| --- | --- | --- | --- |
| `hard-disk` | 24 | 25.4, 23.5, 23.7 | 9.7-10.1 |
| | 26 | **25.7**, **25.8** (drained buffers), 24.8 | 9.6-9.9 |
| | 28 | **27.5**, **27.5**, **27.1** (refusals) | 9.1-9.2 |
| `hard-disk-ladder` | 12 | 12.4, 12.0, 12.4 | 20.2-20.7 |
| | 13 | **12.8**, 12.9, **13.3** (refusals) | 19.0-19.3 |
| `hard-disk-cached` | 29 | 29.0, 28.7, **28.2** (seeks) | 8.7-8.9 |

The capacities are about **25, 12 and 28**, where the simulation gave 29, 18 and 31. Here a segment also pays for its share of hedges,
headers, and unscaled manifests and playlists; the ladder read 2.3 bytes for each delivered one.

## Costs

On an 8-core VM, 4,000 videos upload in 20 s and take 2.0 GB; 1,000 ladders take 27 s and 3.2 GB. Players fetch 1.27 segments
for each one that they play; the separate disk simulation gave 1.29.
