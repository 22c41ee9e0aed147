# Unequal disks

**Problem.** With clips on three generations of disks, the fastest was 74% busy beside 97% while starts were refused. That run had lacked CPU time, so it proved nothing.

## Method

All trials had 15 servers with one emulated disk each, 5 of each generation, default settings and seed 1. Each ran once, for 75 or 120 s, under more load than was admitted. Patched builds logged every window and every term of admission.

| Workload | Speeds in MB/s | Free space | View counts |
| --- | --- | --- | --- |
| Long: `capacity-library` with 2,000 videos | 220, 160, 100 | Mostly on the fast disks | Yes |
| Clips: `capacity-generations-clips` | 220, 160, 100 | The same | No |
| CDN: `capacity-generations-cdn` | 250, 170, 110, with positioning of 9 to 13 ms | Equal | No |

## Where the time goes

Figures are milliseconds of one disk for each played segment. The limit is the viewers that the played bytes alone would allow.

| Workload, build | Played | Discarded | Never requested | Positioning and hiccups | Idle | Viewers | Limit | Busy: fast; middle; slow |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Long, `bf122835` | 13.4 | 3.7 | 2.3 | 5.3 | 2.2 | 148.6 | 299 | 0.985; 0.942; **0.829** |
| Clips, `bf122835` | 7.2 | 3.7 | 2.3 | **21.3** | 1.1 | 112.2 | 556 | 0.985; 0.970; 0.954 |
| CDN, `bf122835` | 14.5 | 3.7 | 3.1 | 6.5 | 1.0 | 138.4 | 276 | **0.909**; 0.989; 0.999 |
| Clips, afterwards | 7.2 | 4.1 | 2.1 | 10.5 | 2.3 | 152.3 | 556 | 0.925; 0.914; 0.897 |
| CDN, afterwards | 15.0 | 3.7 | 2.7 | 5.7 | 0.4 | 145.3 | 267 | 0.959; 0.998; 0.995 |

The 23 points of the report did not recur, but gaps of 16 and 9 did, in opposite directions.

## Causes

| Cause | Evidence |
| --- | --- |
| A read took the replica with the least time, weighted by the backlog. A slow disk won only when the fast one had twice its backlog. | Long: the slow disks were 16 points less busy. |
| **Full disks get load by their space, not by their speed.** Placement levelled the load until some disks were full, and the others got the rest. | CDN: the slow and middle disks had 2 s of backlog, and 23% of the disk time went to fragments that replaced their replicas. |
| A read ignored where a replica ends. | Clips: half of the starts read their audio from an alternate of 16 s, and needed another operation for the rest. |
| The ranking gave audio the leave probability of a climbing player's first rung, 0.55. | That made those short alternates, and overrates the first seconds of audio for the caches too. |
| A speed was three quarters transfer, and relative to whichever nodes had a credible model at that second. | Clips' replicas are 60% transfer. Equal disks got 1.20 to 1.39 in one set-up. |
| The first fill went video by video, while the budget shrank. | Clips: a third of the videos had no replica in one set-up, and a ninth in another. [Building the best files first](replica-build-rate.md) ended that. |

## What each change gains

| Change, cumulative | Long | Clips | CDN |
| --- | --- | --- | --- |
| None | 148.6 viewers; 15.6 points | 112.2; 3.1 | 138.4; 9.0 |
| A replica's weight is multiplied by 1/(1.05 − utilization)², averaged over 10 s | 146.9; **4.3** | 132.0; 6.1, on a better fill | |
| A replica that ends within the window costs more | | 143.0; 8.2. The disk time fell from 26.7 to 24.7 ms. | |
| Fragments count 3 s of backlog for the whole utilization | | 143.8; **4.2** | 136.6; 7.8 |
| Density classes, speeds, audio's ranking, and the best files first | | **152.3; 2.8** | **145.3; 3.9** |

The third row's cluster had counted the second's views, and was offered more load, so part of its gain is not the change's. By the trace, the saved operations are 2% of the disk time.
The last row includes the new order of the fill, which was not run alone. In `TestLoadFollowsSpeedWhenTheSpaceDoesNot`, which has that order, density classes narrow the predicted loads from 24 points to 7 with equal space, and from 22 to 6 with small old disks.

**Wrong guess:** that level disks would admit more viewers. Admission counts the fleet's mean load, so the first change gained none. Viewers come from operations that are no longer needed.

## New seeds

Each trial ran once, with a scheduling lag of at most 5 ms. The CDN's two builds ran side by side.

| Workload | Seed | Build | Offered | Playing | Disk ms | Busy: fast; middle; slow |
| --- | --- | --- | --- | --- | --- | --- |
| CDN | 9613 | `5eee59be` | 152 | 140.6 | 27.5 | 0.925; 0.996; 0.980 |
| | | `d96d78f2` | 152 | 144.5 | 26.8 | 0.935; 0.989; 0.975 |
| Clips | 9621 | `52dfbbe5` | 158 | 146.0 | 24.8 | 0.920; 0.901; 0.895 |
| `capacity-library`, 2 minutes | 9601 | `16bbf54b` | 178 | 179.2, and **failed:** 102 of 2,870 starts were refused | 22.0 | 0.984 |
| `capacity-memory`, 75 s | 9601 | `16bbf54b` | 202 | 203.6, and passed | 19.3 | 0.983 |

The CDN missed the target of 5 points by 0.4. Equal disks gained nothing: the library took 22.1 ms before.

Ten more trials of those comparisons timed out before they had measured anything, because their set-ups took longer than expected. One of the long videos on the final code is void: its lag was 58 ms, and 4.7% of its viewers stalled. Its generations were 1.7 points apart.
Repeated on 8 idle cores at `48b2d876`, with the same seed and a lag of 1 ms, nobody stalled and 147.1 viewers played. The generations were 0.927, 0.946 and 0.893 busy, from the fastest, which misses the target by 0.3 points.

## Density classes

A disk that is fast for its space needs replicas with much load for each byte. The ranking divides a sample of its planned files at their mean density, and measures the dense ones' shares of the bytes and of the load.
Two linear equations then give each node its share of each class, such that its load follows its speed and its bytes follow its space. While the space does not bind, or the two shares are within 15%, nothing changes.

| Option | Verdict |
| --- | --- |
| Level both load and bytes for each new replica | A fill begins with dense replicas only, and cannot tell that sparse ones will follow. Not built. |
| Density including the views | Its range is far wider, but an error in a whole popularity class would overload one generation. Not built. Short single files therefore have one class. |
| Moves by measured utilization | A full disk accepts no move, and reads hide the imbalance by going elsewhere. Not built. |
| Slow disks get the replicas with the most operations for each byte | 1 to 3% by calculation from the traces, and it multiplies the error of the predicted mix. Not built. |

**What remains.** Without view counts or bitrate shares, the prior gives the dense class 30% of the bytes and only 38% of the load, which cannot level a ratio of 2 in speed. Below the admission limit, at 93% mean utilization, the CDN's fast disks were still 8 points less busy.
After two minutes of traffic the same ranking said 37% and 63%, so a fill that lasts longer than the benchmark's does better (not measured).

An idle node keeps its last model if the new one is 25% faster, because a cache may have served it. A disk that recovers from a slowdown on an idle cluster therefore counts as slow until it is 5% busy, and may lose replicas meanwhile (by reading the code; not tried).

## Window length

The positioning time in `ComputeWindowLength` was multiplied by a factor, on copies of one cluster below its limit. A factor of 2 makes windows up to 1.4 times as long.

| Factor | CDN: disk ms; never requested; operations | Clips |
| --- | --- | --- |
| 0.5 | Void: the cores were busy | Void |
| **1** | 27.5; 3.1; 0.44 | 24.6; 2.2; 0.92 |
| 2 | 28.0; 4.0; 0.42 | 24.6; 2.3; 0.90 |

The optimum is flat, as [the replay](switch-forecast.md) had predicted, so the rule is unchanged.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| Players discard their buffers when they leave or seek. | 14 to 17% of the disk time, and 29% when 70% leave early. [Deferral](disk-time-at-the-limit.md#the-largest-waste-bytes-that-players-discard) admits nobody more. |
| Nobody knows when a window's viewer will leave. | 9 to 10% is never requested, and shorter windows spend that on positioning. |
| A climbing clip reads its manifest, its audio and three rungs in separate operations. | Their positioning is 22% of the disk time. One operation needs another format. |
| Before any traffic, the ranking replicates the first seconds of high rungs, which climbing players never request. | The top rung's later segments then come from fragments, for 34% of the clips' disk time. |
