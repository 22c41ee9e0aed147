# Memory assigned by view counts

**Problem.** With 32 GB in a server, the node's own cache had 14 GB and served 10% of the bytes. It learns only from its own reads, and starts from nothing
after a restart. The controller already has a week of counts for every video, and assigned only flash by them.

## Design

| Option | Verdict |
| --- | --- |
| A second copy of the flash code, with its own threshold and its own balance | Three resources to balance, and a replica would belong to two. Not built. |
| Memory holds the best ranges, and flash the next | 3% more cached bytes on a server with both, or 0.3 points of hits (calculated). Every shift of the boundary writes flash, and a restart loses the best ranges. Not built. |
| **One ranked list for each node; memory and flash each keep as much of it as fits** | Chosen. The controller knows one cache size for each node, the larger of the two. |

- **Ranges, not files.** [The model](replica-ranking.md) gives flash 47.2% of the disk time by file and 49.5% by range. The controller knows only mean segment sizes, so the offsets are approximate. Exact ones would cost each node a manifest read for each file, after each restart. The loss with a variable bitrate was not measured.
- **Windows come first.** The controller sets aside what a disk transfers in 10 s; five nodes held 1.7 to 2.2 GB at 156 viewers. If windows need more, the node unpins from the end of the list. It pins again only what the lowest limit of the last minute allows, so a fluctuation costs at most one refill a minute.
- **The default is three quarters of the memory,** up from half. The heap's garbage is bounded by what the collector scans, so video bytes do not double.
- **Admission** counts on the hits of flash, and forecasts the node's own cache from the present viewers. It therefore refused a quarter of the starts at 78% utilization until assigned memory was reported like flash.

## The sample

A byte of a sampled video stands for up to 600 of the library's, so the sample must get *less* memory than a real server: 14.3 GB instead of 24.
My first conversion assumed more, as for the fraction of replicas. Only the assigned part is converted. After a trial, the benchmark lists what is in each node's memory, and weights it.
The first trial had 21.8 GB on a server of the library, where the estimate allows 20.9.

The earlier figure with 16 GB was not converted, so it flattered the node's own cache.

## Gain

`capacity-memory.yaml`, seed 9201, 75 s, once each, on 8 cores. The first ran on shared cores, with a scheduling lag of 1 ms. Nobody stalled. Disk time is for each played segment.

| Build | Offered; playing | Refused starts | Disk ms | Bytes from memory | Busy |
| --- | --- | --- | --- | --- | --- |
| Before: the node's own cache, 16 GB, not converted | 156; 159.0 | 3 of 1,546 | 21.6 | 10.0% | 0.86 |
| **Assigned memory alone,** 24 GB, converted | 176; 165.7 | 446 of 1,873 | **18.9** | 18.4% | 0.78 |
| Also alternates, windows that end at switches, and hits reported as lasting | 185; 181.1 | 396 of 1,952 | 18.2 | 18.1% | 0.83 |

The change alone saves 12.5% of the disk time. The model gives 21.9% of a cluster without any cache; the gateways' caches take the first 2 points. Admission, not the disks, ended the last two trials.

Admission then still ignored the hits in the first eighth of each video, which assignment by range favours. They now count as far as steady arrivals explain them. That change was not measured by itself.

## The flash audit that found 1,885 GB

That trial of v0.7.0, on a reused cluster, was not reproduced. Two causes were found that raise the figure:

| Cause | Evidence |
| --- | --- |
| The set-up's tmpfs replaced the saved typical disk, so the ranking preferred the audio of rare videos. This is the probable one: the trial also had too few hits. | With such a disk, the converted flash holds 1,219 GB of the library instead of 636 (calculated). [It is now ignored](alternate-replicas.md). |
| Flash saves its own request counts, so a repeated seed caches rare videos. | Five repetitions of a small scenario with 160 GB: 166, 180, 177, 194 and 196 GB. With the flash emptied each time, four gave 168, 180, 177 and 177. |

The remaining rise after the first trial is in the assignment, probably because the controller has then learned the renditions' shares. It can fail the audit on a reused cluster.

## What a better ranking could gain

Shares of the requested bytes, calculated on the benchmark's sessions:

| Ranking by | 21 GB of memory | 637 GB of flash | Replicas of 7% | Replicas of 50%, clips |
| --- | --- | --- | --- | --- |
| The counts and the prior model | 18.0% | 40.3% | 61.8% | 70.8% |
| The counts and the true requests for each range | 18.9% | 41.5% | 63.4% | 99.5% |
| Also the true popularity | 21.0% | 44.9% | 68.5% | 99.8% |

A running cluster learns the renditions' shares within minutes and the positions after 3 hours; a new benchmark cluster has neither. That matters only for clips, whose players all climb from the lowest rung.

**Faster counts were built and dropped.** Counts over 100 decayed up to 7 times as fast, with new views weighted to match. In three simulated weeks with a drift of e^0.5 a week, the cached videos then had 99.8% instead of 98.7% of an oracle's starts,
and 99.3% instead of 97.3% with 15% new videos a week. That is under half a point of hits. For sudden shifts, the node's own cache may instead displace assigned ranges that have a quarter of its requests. A lower factor would let the sample's tail in, which is all equally popular.
