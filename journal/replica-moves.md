# Moving read replicas, and what changing them may cost

**Problem.** A replica stayed where it was made. A new server got no share of the replica reads, which are 80% of the objects, and a slow one kept its share.
Nothing measured or limited the disk time of replacements, which must stay under 1%.

## Which replicas move

| Option | Verdict |
| --- | --- |
| Wait for replacements, which go to the least loaded of 16 servers | Marginal replicas are replaced, and hot ones never are. A slow disk keeps exactly those that matter. |
| Remove a share, and let the next pass make it again | The reads cost 1.8 times as much until then, which is hours at full size. Not built. |
| Draw the replicas at random, and choose the target when copying | A large replica that fits nowhere is queued in every pass. Not built. |
| **The scan plans each move on a copy of the accounts** | Chosen. A pass without moves means that none would help. |

A move needs a server under 80% or over 125% of its share, and must lower the sum of load²/speed. It must do so by both the present speed and that of the last
10 minutes, so a disk that is four times slower for a minute causes none. Bytes that belong on flash are balanced in the same way, by the size of the flash.
Only replicas with at least their server's mean load for each byte move.

One run each, on 28 idle emulated disks with 700 ladders:

| Event | Result |
| --- | --- |
| A 29th server joins | 17 replicas moved in 25 s, after which no server was out of balance. They were 31% of an equal share of the bytes. |
| The cost of those moves | Charged: 63 disk seconds. Measured on the target: 24. Calculated from the other disks' operations and bytes: about 30. |
| One disk becomes 4 times slower | 13 minutes later it held 65 of its 75 replicas. Its remaining load was not measured; in the unit test it ends within 25% of its share. |

What went wrong:

- **A target could not exceed its share**, so the hottest replicas of a slow disk fitted nowhere, and it kept 3 times its share. Their target may now reach 125%.
- **Equal replicas did not move** in about one test run of five. Rounding errors in the accounts put each of them just below their mean.
- Wrong guess: that dense replicas would always halve the copied bytes. With 600 videos in the unit test they saved about a quarter.

## The limit of 1%

`BenchmarkDrift` gives 6,000 ladders Poisson views with a mean of 15 a week, a drift of e^0.5 a week, and a pass every 8 hours, without a limit.
Disk time is the controller's charge, for 10 TB on a disk.

| Hysteresis | Replica bytes written a day | Disk time | Share of the possible saving |
| --- | --- | --- | --- |
| **1.5** | 6.2% | 0.65% | 75.3% |
| 2 | 5.0% | 0.53% | 75.0% |
| 2.5 | 4.2% | 0.44% | 74.7% |

The design had assumed 0.1 to 0.3%, without drift. The cost grows with the size of the disk and would pass 1% at 16 TB, and hysteresis lowers it little.
So a token bucket now enforces the limit for replacements and moves together. It earns 0.75% and holds 8 hours of that, which makes at most 1% in any day.
A fixed rate was built first; with it the expansion above would have taken 7 minutes (calculated).

A copy counts as a replacement while 97 to 100% of the byte budget is in use. Uploads are not charged, because they enlarge that budget. Loaded view counts
grant the cost of replacing every replica once. Lost replicas of popular videos and tasks that free bytes are charged but do not wait, and a new leader starts
with a full bucket. A day with those can therefore exceed 1%.

## The rules after v0.7.0

New uploads and videos whose count has doubled are queued within seconds. All others are assessed by a pass over the catalog: every 5 s for a few
thousand videos, and at most 30 minutes after the previous one. After a change of the fleet, the next pass begins within 5 minutes.
At 40 million videos a pass takes one core for about 30 minutes. Its tasks start as soon as it has ranked one shard, also under a new leader.

The videos with the most views go first. While the space is being filled, a video's first view moves it ahead of those without any, so a new cluster needs no loaded counts.

Replicas are copied in idle disk time. However busy the disks are, one video with views is copied for every 8 disks until the space is filled.
Otherwise, at 85% utilization or while repairs wait, only one copy runs for every 128 disks, and none moves.

| Event | Replicas |
| --- | --- |
| A server has under 80% of its share of their reads, or of the cached bytes, as a new one has | Move to it, those with the most reads for each byte first |
| A server has over 125% of its share, as one has that stays slow for 10 minutes or more | Move away from it |
| A replica is corrupt, or its server is lost or drained | Are removed and made again |
| A version is replaced or deleted | Are removed |

Once the space is filled, replacements and moves together get at most 1% of a day's disk time. The rest waits, and counts in `replicas.progress.pending`.
Uploads, moves to new servers, lost replicas of popular videos, a smaller `--extra-copy-fraction` and newly loaded view counts do not wait, nor do the corrections that follow a first fill.

The controller holds up to 34 million counts in 256 MiB, and saves them in the catalog. A failover loses the last 10 s of starts, or 1% of a count.
