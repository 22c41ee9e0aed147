# What to keep on flash and in memory

**Problem.** One hard disk carries about 130 viewers and must carry 194. Flash for 1.5% of the source bytes can serve about 42% of
the reads, but the marginal video starts once an hour, and the flash may be written only once a day.

## Designs

`BenchmarkWeek` in `internal/storage/rangecache` plays a week on one of 1,800 nodes, from an empty cache: 40 million videos, Zipf 0.8,
a daily cycle, drift, releases, seeks and early exits. The gain is disk time without the cache over disk time with it, in the peak
hours. One seed. The local rows run the production policy; the others exist only in the benchmark.

| 100 GB of flash | Gain on day 1 | On days 4 to 7 | GB written a day (most) |
| --- | --- | --- | --- |
| **Local frequency, data fragments, write budget** | 1.62 | **1.86** | 73 (76) |
| The same for all 12 fragments | 1.59 | 1.74 | 90 (92) |
| The same without the budget's thresholds | 1.79 | 1.87 | 1,349 (1,361) |
| Central optimizer, nightly | 1.00 | 1.82 | 12 (100) |
| Central optimizer, every 6 hours | 1.73 | 1.86 | 16 (159) |

| 3.6 GB of memory | Gain |
| --- | --- |
| **Local frequency, data fragments** | **1.30** |
| The same for all 12 fragments | 1.27 |
| Central optimizer, every 6 hours | 1.31 |

The optimizer is idealized: it knows the disk time of every range exactly, ranks by saved time for each byte, and fills at no cost.
**It gains no capacity over the local cache (ratio 0.98 to 1.00), and writes 4.5 to 6 times less.** A node holds 178,000 data
fragments, so all nodes have nearly the same threshold and there is nothing to balance. The local cache stays within the write limit,
needs no controller state and survives failovers, so it was kept.

Uncoded copies of whole segments were not simulated. They take the same bytes as 8 fragments and avoid the same disk reads, so the
optimizer's rows bound their gain. They would save 7 of 8 network requests, and need a directory and replication of hot segments.

## The local policy

- **Eight of twelve.** Every node prefers data fragments, which also need no decoding. Parity counts a sixteenth, so the hottest
  videos survive a node's loss.
- **Counts** are in a set-associative table with fingerprints, 2 MB for flash. In a count-min sketch of similar size, the long tail
  would add about as much to each counter as the marginal range has (calculated). Counts decay with traffic, not with time, so one
  rule suits both tiers at any scale; for flash the half-life is about three days.
- **Filling** uses windows that viewers have read. Off-peak filling is therefore unnecessary.
- **Granules** of 4 MB gained 1.88 and those of 2 MB 1.82, probably because one missing granule makes the rest of its window a
  disk read. Flash uses 8 MB.
- **Thresholds** rise as the day's budget is spent. From 2 to 8 requests, the budget ran out daily and the gain was 1.84. From 4 to 16
  it was 1.87. From 6 to 30, with slower decay, writes fell to 50 GB and the first day's gain to 1.49.

**A simulation error.** Memory seemed to gain up to 1.42, more than the optimizer, and more with more churn. Sessions were played in
one instant, so a viewer who sought backward hit what it had just read. The requests of each hour are now shuffled. The threshold and
granule figures predate that correction.

The simulation assumes that an uncached data fragment gets 8 of 12 reads. It gets fewer once the others are cached, so the real
gain is probably lower.

## Dividing memory between windows and the cache

With spare memory, windows grew to their cheapest length, where the last blocks save nothing. The production code in the simulator,
on `hard-disk-node-cached.yaml` at 150 viewers for each disk, after 5 minutes:

| A further block must save | A new range must be read | Windows, cache (GB) | Utilization |
| --- | --- | --- | --- |
| Its transfer | As often as the one it replaces | 3.7, 2.3 | 0.914 |
| 1.2 times that | The same | 2.8, 3.1 | 0.892 |
| 1.3 times | The same | 2.4, 3.6 | 0.894 |
| 1.2 times | 1.5 times as often | 2.8, 3.2 | 0.881 |
| **1.3 times, only while the cache is full** | **1.5 times as often** | 2.3, 3.7 | **0.889** |

The unconditional factor also shortened windows where no cache wanted the memory, and failed the tests that count operations. So the
node lowers its allowance instead. `hard-disk.yaml` has 0.911 at 125 viewers with or without that, so the cache gains **1.23** times
in disk time, short of the target of 1.25. The factor of 1.5 left the simulated week's memory rows unchanged.

**The factor follows the cache's hits.** Beside flash, the memory served 0.4% of the bytes, yet it was full, so windows still gave way to it.
A trace of `library-flash.yaml` showed replica windows of 3.3 segments where 6.5 are cheapest. The factor is now 1 + 30 s × the cache's hit rate
for each byte, up to the old 1.3. One trial each, on the same set-up at 199 viewers for each disk:

| Factor | Operations; disk ms for each segment | Mean seek | Bytes from flash | Disks busy | p99 segment |
| --- | --- | --- | --- | --- | --- |
| 1.3 | 0.69; 19.8 | 2.2 ms | 39.2% | 0.99 | 2.8 s |
| **By hits** | 0.54; 19.7 | 3.0 ms | 38.3% | 0.98 | 1.5 s |

The disk time is equal although the queues are half as long and flash served less, which is worth about 3% at equal queues (calculated). The longer windows
waste more in a surge of viewers who switch renditions often: one simulated overload stalled 1.8% until admission reserved more for that (`07da47d`).

## On a running cluster

48 emulated disks at 6cf9d28, one seed each:

| Scenario | Viewers for each disk | Utilization | Operations for each played segment |
| --- | --- | --- | --- |
| `hard-disk.yaml` | 136, passed | 0.93 | 0.77 |
| `hard-disk-node-cached.yaml` | 145, passed | 0.87 | |
| `hard-disk-flash.yaml` | 194, passed | 0.84 | 0.37 |
| The same at 00547fb | 224, passed | 0.93 | 0.36 |

At equal utilization, flash carried 1.65 times the viewers. Its catalog was not run without flash, so part of that may come from
memory. The flash scenario concentrates the popularity of 600,000 videos in 120, to learn in minutes. Even so the flash was only half full
after 6 minutes of a local run; 99.7% of it held data fragments.

## A resized flash stayed empty

After `flash_bytes` changed on a reused cluster, flash served at most 0.1% of the bytes in four trials. Three things combined:

1. A smaller capacity has smaller granules, so nearly every file was dropped. The state file kept the day's writes, which were
   6 times the new limit. With the old size again, the flash was empty and 98% of its limit was spent.
2. A copy that lacked the budget was counted as done, so the controller reported convergence and the benchmark measured.
3. Such a copy was tried again only with the next assignment, an hour later.

| Option | Verdict |
| --- | --- |
| A new budget at each start | A node that keeps restarting has no limit. |
| A new budget when the capacity differs | The default capacity is 90% of the free space, so it differs at each start. |
| **At each start, the budget covers at least the free space and what was just dropped** | Chosen. A full flash gains nothing from a restart. |

The node now also notices an emptied directory within a second, retries every minute, and reports what it could not copy.

## The rules in v0.5.0

Nodes with slow disks keep the most played ranges on flash, and in the memory that windows leave free. Each node counts reads by
position in the file, and admits a range only if it is read more often than the one that it replaces. Parity fragments count a
sixteenth, so 8 of a range's 12 fragments are cached without coordination, and gateways read those.

## The rules after v0.7.0

The controller sends each server a list of the ranges of its replicas that save the most disk time for each byte. A video needs 12 views for that.
Memory and flash each keep as much of the list as fits, and read it in idle disk time. What is left remains the server's own cache, which follows sudden demand.
In memory it displaces a further 5% of the assignment each minute, for ranges with 4 times the requests of the least valuable assigned ones.

| | Memory | Flash |
| --- | --- | --- |
| Size | `--storage-cache-bytes`, by default three quarters of the machine's memory | `--flash-bytes`, by default 90% of the free space |
| Assigned | 95% of what windows leave | 98% |
| Limit | Windows evict the least valuable ranges at once. Those return a minute or two after the memory is free again. | A directory accepts its capacity in writes each day. The rest counts as `replicas.flash_deferred_bytes`. |
| After a restart | It is filled again, the best ranges first. Meanwhile flash, the disks and the alternates serve them. | It keeps its content. After it is resized, emptied or replaced, it is filled again at once. |

Admission counts on the hits of memory for up to 30% of the reads, and beyond that only for videos with many viewers. If `replicas.memory_bytes` serves more,
let it recover between the nodes of a rolling restart.

The ranges' offsets follow from each rendition's mean bitrate, so with a variable bitrate a few segments at their ends may come from disk.
