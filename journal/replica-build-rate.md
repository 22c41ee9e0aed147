# Building replicas while the cluster is in use

**Problem.** A cluster that was busy from its start built 2.3 MB/s of replicas for each disk at 79% utilization, and 0.5 at 97%. By calculation it needed months to reach its capacity.

## Where the time went

`5eee59be` ran `new-cluster-busy.yaml` once. In its last two minutes playback took 84% of the disks' time, and replicas grew by 3.5 MB/s for each disk.
At 12.7 ms for each MB, the copies took 4.5%, and **11.5% was idle** beside a full queue: one task ran for 13 disks. The replicas served 0.5% of the objects, because each task copied all rungs of one video.

The least disk time of a replica is one read and one write, or 10.2 ms for each MB at 196 MB/s. The idle 16% therefore allow 15.7 MB/s.

## The limit

A cluster has 90% of its capacity once about 85% of the replicas' saving exists. The fastest path copies the files in the order of saving over cost, with known popularity, at 98 MB/s of idle disk.
Under a daily cycle it uses all idle time and refuses nobody for it. Under constant overload it admits nobody until the files exist, which also serves the most viewers over any longer period.

`BenchmarkFill` in `internal/controller/replicas` **calculates** this with the real ranking, for 6.4 million ladders under Zipf 0.8 on 1,800 disks of 10 TB. Its byte rates at each utilization are measured ones,
except for 60 MB/s on idle disks, which is extrapolated. The daily demand is 20 to 90% of the full capacity, and the overload twice it. It leaves out repairs and the pauses of lending.

| Each row adds to the previous | Daily cycle: hours | Overload: hours | TB for each disk |
| --- | --- | --- | --- |
| `5eee59be` | 88 | 1,543 | 2.8 to 2.9 |
| Tasks in proportion to the idle time | 43 | 777 | 2.8 to 3.0 |
| Order by file | 36 | 541 | 1.9 to 2.1 |
| Lending, for a payback within the overload's age | 33 | 67 | 2.0 to 2.1 |
| **Within three times its age (chosen)** | **24** | **21** | 2.1 to 2.2 |
| For any payback | 24 | 19 | 2.1 to 2.3 |
| The limit | 19.5 | 5.4 | 1.9 |

## Changes

| Change | Reason |
| --- | --- |
| One task for each 7% of a disk's idle time, up to 3 | With one for each 10%, two runs built 11.5 and 13.0 MB/s in their second and fourth minute, at 76 to 78% utilization. With one for each 5% it was 16.2 and 15.1. More tasks finish later, and time out sooner. |
| Files are ordered by saving over cost, and a task yields between files | One view repays a ladder's audio twice, a rung's first 10 minutes by 2 to 5%, and a rung's alternate by 0.15%. At about the same bytes, replicas served 18% of the objects instead of 0.5%. |
| The queue holds one task for each version | It held over five. |
| Repairs and drains precede the pulls in the disk queues, and many of them restore the old concurrency | The disk queue serves the oldest job first, so they waited behind the fill. |
| At most 64 transactions add replicas at once | With small files, 4,096 tasks would all wait in the catalog, ahead of takedowns. |
| Admission lends up to half of its limit | See below. |

## Lending

A copy that displaces viewers is worth it only if the overload outlasts its payback, since the next night would build it for nothing. Nobody knows how long an overload lasts, so its age is the estimate.
That needs no clock of the day, and scales with the catalog. The counted views amount to a known time of saturated disks, which converts a file's priority to seconds.

- **The copies get no priority.** Admission only leaves time idle, so lending cannot stall a viewer.
- **At most the excess of the demand is lent.** Little's law gives the demand from the attempts and the departures.
- **Lending causes refusals, and those cause retries,** which look like demand. So it pauses after as long as the overload had lasted, until the cluster is full without it.
- **A third of the departures is always replaced.** Without that, 92 to 99% of the starts were refused for 2 minutes, which would be an hour with films.

**Its cost:** the calculated cluster plays 46% of its full capacity during the 21 hours of an overload, instead of a mean of 83% during the 541 hours without lending. Under the daily cycle it refuses
about 30% more viewing until it reaches 90%, and gets there 11 hours sooner.

## Measurements

`test/bench/new_cluster.py` runs the `new-cluster-*.yaml` scenarios on 13 emulated disks. Rates are unscaled and for each disk.

**Busy disks.** `5ec3ae31` and `5eee59be` alternated three times on 32 idle cores, with 80 viewers for each disk, a warm-up of 95 s and 92 s of measurement. Nobody stalled or was refused in it.
Two new runs and one old run failed the limit on starts in the warm-up.

| Seed | New: utilization | MB/s | Old: utilization | MB/s |
| --- | --- | --- | --- | --- |
| 9601 | 0.81 to 0.82 | 10.7; 8.9; 10.8 | 0.83 to 0.85 | 10.1; 5.6; 9.9 |
| 9602 | 0.77 to 0.81 | 9.7; 12.2; 14.8 | 0.83 | 11.8; 7.0; 11.3 |
| 9603 | 0.86 | 6.5; 6.9; 7.6 | 0.87 to 0.88 | 3.4; 2.4; 6.8 |

**That warm-up was too short to tell the builds apart:** the old one was still finishing the 26 videos that it had begun on idle disks. In a longer run it fell from 9.3 to 3.4 and 3.7 MB/s in the third and fourth minute,
where the new one had 7.6 and 11.0. The scenario now warms up for 3 minutes, and has not run so. At 80% utilization, 10 MB/s take about 15% of the disks, so a quarter of the idle time remains.

**Overload,** with 220 viewers offered for each disk, of which about 186 play with replicas (seed 1). The limit for the 9 GB that give 90% of that is about 90 s. The first three rows began with all 220 at once.

| Build | Seed | 167 viewers played | Remarks |
| --- | --- | --- | --- |
| `5eee59be` | 1 | Not in 52 minutes | It ended at 154, although it began with 7.7 GB from a disturbed set-up. It built 0.9 MB/s. Another run had 131 after 10 minutes. |
| Before `20fb38bd` | 1 | In minute 8 | 39 viewers stalled in minute 12, when uploads to other clusters took its cores. |
| `77133352` | 2 | In minute 10 | No stall |
| `45ef86c8` | 9621 | Not in 11 minutes | It had 161 and was rising, with no refusal since minute 8. No stall. |
| `a3c13096` | 9622 | Not in 8 minutes | It had 153, without a stall. Its shorter leases left it 4.7 GB, where the previous row had 12.7. |

While half is lent, the disks build 35 to 43 MB/s, of the 58 that their idle 59% allow.

**Daily cycle,** once each with seed 9621. At the second peak, `45ef86c8` had 18.9 GB, 56% utilization and a capacity of 166 by admission's usage. `5eee59be` had 6.5 GB, 91% and 137. They refused 517 and 670 starts, and nobody stalled.

## What stands in the way

| Obstacle | Measurement | What it would take |
| --- | --- | --- |
| An overload takes 3.9 times its limit. | Half of the disks is lent, and a copy takes 1.4 times its least time. | Refusing nearly every start for hours |
| The daily cycle takes 28% of the old time, not a quarter. | The limit itself is 22%. | Known popularity, or cheaper copies |
| In a trial of minutes, the audience's inertia dominates. | The load takes 3 minutes to fall to half, and 4 to rise again. | Nothing: admitted viewers are never dropped. |

## What failed

- **Capping the lent load at half of the refused load** fed back on itself: while the load falls, everything is refused. At a demand of 1.2 it lent 46% in a fluid model, not 20%.
- **Averages of loads** (`20fb38bd`) hid an overload for 5 minutes, because the unit of a load changes with the size of the disks' operations. They now count viewers.
- **Only queued repairs preempted at first.** A drain finished 1 copy in 90 s instead of 15, and three small repairs took 91 s. They now finish 33, and take 12 s.
- **A hold of 15 s after a repair** let one small repair every 40 s discard half of the fill.
- **A lease of at least 5 minutes** kept refusing 80% of the first attempts 160 s after a surge of 50 s, when players retried ten times.
- **A new leader** took the audience that it found for starts, and admitted 10 of 220.
