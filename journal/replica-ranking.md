# Which ranges get a read replica

**Problem.** 5% more space holds about a thirteenth of a ladder library uncoded. The controller must choose that part for 40 million videos in bounded
memory, with or without a history, and react within seconds on a cluster of 40 videos.

All runs below are single trials with seed 1, on 24 emulated disks and 8 cores. They are loads that were tried, not searched limits. Two runs of
nearly the same build differ by about 1% in disk time, so smaller differences mean nothing. Disk time is for each played segment.

## One ranking

The simulation had three rules: audio, prefixes, and popular renditions. Here one score covers them: views × requests in one view × disk time saved for each
byte. Audio wins because it is small and every view needs it. Prefixes win because players leave them early, which makes windows on eight disks wasteful.

A pass first fills a histogram of bytes by score from a sample, which gives the threshold. It then scans the catalog, and queues the versions that
differ. [replica-scale.md](replica-scale.md) measures it at 40 million videos.

| Scenario | Without replicas | With | Space, as the benchmark counts it |
| --- | --- | --- | --- |
| `hard-disk-library`, a sampled week | 81.1 viewers, 48.5 ms (`b4997c7`) | 124.1, 31.3 ms (`c2c1d0d`) | 4.8% |
| `library-flash` | the same | 186.1, 21.2 ms, but 344 starts failed in the warm-up (`94faa83`). At 194, 8% of the starts were refused (`c2c1d0d`). | 4.7% |
| `library-no-history` | the same | 101.5, 38.7 ms (`9b50b93`) | 5.1% |
| `library-climb` | 84.1, 45.4 ms | 117.5, 33.1 ms (`9b50b93`) | 5.5% |
| `library-clips`, both about 80% busy | 39.2, 83.6 ms | 55.5, 55.5 ms (`9b50b93`) | 5.7% |

The last two failed the benchmark's audit of the budget. The controller takes 5% of the fragment files, and at this byte scale those include unscaled manifests.

## What each choice gained

| Choice | Result |
| --- | --- |
| A higher chance of leaving a rung in the first 32 s | Climb: 34.9 to 34.3 ms. Library: 31.6 to 31.3. |
| That, and a prior under which few viewers stay on the lowest rung | Climb: 34.9 to 33.1 ms, at a higher load. Clips: 57.8 to 55.5. No history: 38.4 to 38.7. |
| Placement by speed and load, against random | **None** on equal disks: 31.3 and 31.4 ms. Gateways level the rest with fragments. Unequal disks were not measured. |
| Several replicas of hot ranges, with flash | The same disk time. p99 start 0.39 s against 0.60, though the second machine was busier. |
| One file for a rendition's first 10 minutes, instead of one for each range | 9.7 to 3.2 files for each sampled video. Its effect on disk time was not isolated. |
| A popular video's audio in its own file, for flash | None: 21.1 and 21.2 ms with flash, 31.6 and 31.3 without. The model had promised up to 3%. Not kept. |

By the model, flash for 1.5% of the bytes saves 42.5% of the disk time when it is filled by video, 47.2% by file and 49.5% by range.
The trials read 38% of the bytes from flash, after the gateways' caches and with drifting counts.

Building runs at about 15 MB/s of scaled bytes on 8 cores, and is limited by the processors: 3 minutes for the benchmark's 3,600 videos.

## What went wrong

- **Equal shares as the prior** spent the budget on the whole lowest rung, and left 8 s for the middle ones.
- **Positions were learned from the first minutes of traffic.** A start is counted at once, but its later requests are not, so a young profile is skewed. Every warm-up
  rebuilt replicas at up to 200 operations a second. Positions now count after 3 hours. Shares of renditions have no such bias.
- **Removals ran first.** They are fast and copies are slow, so a change of ranking under load could leave the budget empty. Now bytes are freed only when they are needed.
- **That caused a livelock.** An overwritten video's two versions shared a task key. The new version did not fit, and the old one's removal was dropped in every pass.
- **Flash was assigned whatever existed so far**, which spent the day's writes before the best replicas arrived. A new leader did the same by forgetting the assignment.
- **Starts were counted as views.** They reach a gateway even when a CDN serves every segment, so the budget went to videos that no disk reads.
- One trial filled its file system, and all 26,000 replicas gave way at once, as designed.

## A premiere's copies stay fragments

`hard-disk-premiere` at 150 viewers for each of 48 disks, without a gateway cache. For the second row, a build gave the premiere a seventh of all views.

| Premiere served by | Disk time | p99 start: all; the premiere's |
| --- | --- | --- |
| Extra copies of fragments, and any replicas from its live count | 24.8 ms | 0.38; 0.03 s |
| Replicas alone | 24.6 ms | 0.38; 0.07 s |

At 1,000 viewers they are equal, because the nodes' memory serves most of the crowd either way. That says little about 50,000 viewers, who would exceed the
8 replicas of a range and their servers' networks. Replicas also cannot follow a crowd through a video or compete with playback, and fleets that do not
seek have none. Giving them all that would rebuild the planner's mechanism, so both kinds remain.

A second comparison used `--policy full,no-extra-copies`, which leaves only the replicas that rising counts cause. One of the crowd's servers pauses in each
trial. `hard-disk-crowd` ran for 150 s with 1,000 videos and no gateway cache: 3,200 unannounced viewers on 16 disks. Each trial ran once, near `408174b`, on shared
cores. Those marked * had a scheduling lag of 21 to 53 ms, so their start times cannot be compared.

| Scenario | With copies of fragments | Replicas alone |
| --- | --- | --- |
| `hard-disk-crowd` | 8.5 ms of disk time, no refusal or stall* | 8.5 ms, none* |
| The same with a third of the nodes' memory | 12.1 ms, none* | 12.0 ms, none |
| `premiere`: 5.3 times the rate of its 12 servers, which do not seek | Efficiency 0.88, no refusal | 0.50; **390 of its 705 starts refused**, no stall |

On hard disks replicas are as good, at the sizes that were tried. Where every read costs a server's time, there are no replicas, and the crowd needs dozens of
servers and copies that follow its position. That is nearly all of the planner's code for copies, whichever kind it places. It would also have to keep making fragments during
an upgrade, because `a4af35a` cannot read replicas. One kind would therefore need more code, and a planner that places replicas was not built.

## Not done

A video's own curve of positions is not learned, only that of its length class.

## The rules after v0.7.0

Each rendition is divided at 8, 16, 32, 96, 256 and 616 s, and then every 12 minutes or more. Each such range has a score:

    views of the video × requests for the range in one view × disk time saved for each byte

The ranges with the highest scores fill the budget, if they save the disk time of their copying within a year. Every video counts as having 1.5 views more than it had, and a new one also gets a typical video's
share of the week that it missed. So without any history, the audio and the beginnings of the videos come first.
With history, the commonly chosen renditions of popular videos do.

| Rule | Detail |
| --- | --- |
| Files | A video's small ranges share one file. A rendition with more has one for its first 10 minutes, and one for each later range. |
| Alternates | A second replica, on another server, scores 3% of its range's disk time. About 60% of the reads then have a choice of two disks, which levels the load. Alternates are never cached. |
| Hot ranges | A range gets another replica for each quarter of a disk's load that it has, up to 8. |
| Placement | The expected load of each server's replicas is proportional to its measured speed, within each class of popularity. Cached ranges are spread by the caches' sizes. |
| Stability | A replica is displaced only by one with 1.5 times its score, and only once the space is needed. |
| Crowds | The extra copies for a premiere take precedence. |
