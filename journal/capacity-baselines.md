# Capacity with the default settings

**Problem.** The published capacities had no admission reserve, no limit on space, and one kind of hardware. The capacity work needs a baseline for each `scenarios/capacity-*.yaml`.

## Method

```sh
vodstore bench scenarios/capacity-library.yaml --seed 9201 --viewers-per-disk 140 --cluster-dir /dev/shm/library
vodstore bench scenarios/capacity-library.yaml --seed 9201 --viewers-per-disk 117 --cluster-dir /dev/shm/old \
  --executable ./vodstore-v0.7.0 --set 'cluster: {extra_copy_fraction: 0.05}'
```

Each trial measured **75 s, not 15 minutes**, once, on 8 cores of a 32-core AMD EPYC machine; the two marked † had 16. The p99 scheduling lag was at most 2 ms. Three trials that shared their cores were discarded or interrupted.
Trials of one catalog and seed shared a cluster, except that those without view counts began from a copy. The new builds' seed 9201 upgraded the old one's cluster.
The old build's `clips`, `no-history`, `cdn-origin`, `flash` and seed 9204 ran with `fill: 0`, because its cap binds first. Its `zones` is 6c644661 with only the emulation added.
[The scenario reference](../scenarios/README.md#the-capacity-scenarios) lists what a trial gives the product. The builds were not strictly alternated.

## v0.7.0 (6c644661)

Viewers are for each disk. Disk time and operations are for each played segment. No viewer stalled.

| Scenario | Seed | Offered | Playing | Refused | Busy: mean; most | ms; operations | Replica; memory hits | `vodstore plan` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `library` | 9201 | 117 | **116.1** | 0 | 0.84; 0.90 | 29.0; 0.78 | 82%; 4% | 108 |
| | 9201 | 122 | 123.5, fails | 121 of 1,240 | 0.89; 0.94 | 28.9; 0.77 | 81%; 4% | |
| | 9204 | 117 | 117.5 | 0 | 0.86; 0.95 | 29.4; 0.79 | 80%; 3% | |
| `memory` | 9201 | 124; 129 | 125.8; **131.3+** | 0 | 0.88; 0.94 | 26.7; 0.59 | 81%; 10% | 115 |
| `zones` | 9201 | 128 | **129.6** | 0 | 0.88; 0.92 | 27.1; 0.59 | 81%; 10% | 115 |
| | 9201 | 133 | 133.1, fails | 140 of 1,345 | 0.90; 0.96 | 27.0; 0.59 | 81%; 10% | |
| `flash`†, 608 GB | 9201 | 156 | **159.3+** | 0 | 0.80; 0.85 | 20.2; 0.51 | 81%; flash 37% | 161 |
| `clips` | 9201 | 82; 85; 88 | 79.9; 85.2; **86.3+** | 0 | 0.87; 0.89 | 40.3; 1.89 | 64%; 7% | 80 |
| `no-history` | 9201 | 93; 97 | 92.9; **97.3** | 0 | 0.89; 0.96 | 36.8; 1.15 | 60%; 0 | 88 |
| | 9201 | 101 | 99.9, fails | 174 of 1,101 | 0.91; 0.97 | 36.4; 1.14 | 60%; 0 | |
| `cdn-origin` | 9201 | 98, twice | **97.2** | 0 | 0.85; 0.93 | 35.2; 0.98 | 67%; 0 | 94 |
| | 9201 | 102 | 100.4, fails | 22 of 1,050 | 0.88; 0.94 | 35.0; 0.98 | 68%; 0 | |
| `generations` | 9201 | 94 | **95.5+** | 0 | 0.84; 0.95 | 35.2; 0.84 | 81%; 4% | 90 |

`full-disks` did not run on this build; its replicas are those of `library`. A `flash` trial at 170 on a reused cluster is invalid: the audit found 1,885 GB of flash, for an unknown reason. It refused 341 of 1,767 starts at 158.9, with disks 71% busy.
Zones and loop devices are changes of the emulation, and moved the figures by less than a step of the search.

## Replicas in the free space

| Scenario | Commit | Seed | Offered | Playing | Refused | Busy: mean; most | ms; operations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `library` | 44eca79e | 9201 | 140 | **139.6** | 0 | 0.82; 0.97 | 23.4; 0.44 |
| | 44eca79e | 9201 | 146 | 148.1, fails | 71 of 1,500 | 0.87; 0.98 | 23.4; 0.45 |
| | \* | 9201 | 132; 138 | 135.7; 140.2 | 0 | 0.81; 0.96 | 23.2; 0.44 |
| | \* | 9202; 9203 | 140 | 138.7; 142.0 | 0 | 0.82; 0.91 | 23.5; 22.9 ms |
| `adaptive` | 44eca79e | 9201 | 138 | 140.2, with 0.05% of the bitrate lost | 0 | 0.76; 0.95 | 21.5; 0.40 |
| `memory` | \* | 9201 | 146; 152 | 148.8; **156.9+** | 0 | 0.86; 0.99 | 21.9; 0.36 |
| `zones` | \* | 9201 | 160 | 157.1, fails | 264 of 1,610 | 0.84; 0.99 | 21.4; 0.32 |
| `full-disks`† | 528afa3b | 9201 | 117 | 116.1+ | 0 | 0.84; 0.88 | 28.9; 0.76 |
| `library-overload` with `fill: 0.625`, 5 minutes | \* | 9201 | 130 × 2.3 | 147 while a server is paused | 5,670 | 0.89; 0.98 | 24.2; 0.56 |

No viewer stalled, and replicas served 98 to 99% of the objects, except on full disks and beside the pause. The adaptive players have shorter buffers, so their lower cost is no gain of the product.

\* The feature's first version. These trials **failed the audit**: the replicas weighed 55.0 to 55.2% of the library, and `fill: 0.625` leaves 52.4%. The sample's free space is converted by an estimate that
the set-up cannot correct. The audit's tolerance of 3% now applies to the whole disk, which allows 57%; an explicit budget keeps the old limit. The excess belongs to the least viewed ranges, and its effect was not measured. `full-disks` had 5.3% instead of 5.0%.

## The bug fixes cost no capacity

`hard-disk-library.yaml` with a cap of 5% at 117 viewers, in this order. All passed with 116.1 playing. No higher load was compared, and each side has two trials, not three.

| Build | 6c644661 | 6c644661 | First version of the free space | 44eca79e |
| --- | --- | --- | --- | --- |
| Disk ms; p99 start, s | 29.0; 0.43 | 29.0; 0.45 | 29.3; 0.48 | 29.1; 0.40 |

## What failed

- **An overload does not show the admission limit in 75 s.** At 135 offered, 127 played on average, and the number was still falling.
- **The set-up dominates:** 7 minutes on 8 cores, 5 more to fill the free space, and twice as long with four at a time. A first batch timed out without a result. Repeated budget corrections took as long as a trial, so a kept cluster now stores the result.

## Limits and levers

The levers are untested suggestions, in the order to try them.

| Scenario | Limit | First levers |
| --- | --- | --- |
| `library`, `memory` | Imbalance: the disks range from 0.6 to 0.99 busy on seed 9201, and starts are refused at a mean of 0.87. Then transfer: 3.5 MB are read for 2.6 played. | Place replicas by measured load, and fall back to fragments or a second replica earlier. Then hold the reserve in bitrate. |
| `memory` | The default cache is half of the memory, and serves 11% of the bytes. | Assign it by view counts and take more of it. The sample needs an audit for memory first. |
| `zones` | Nothing places replicas. At real size [both file systems put them innermost](zoned-disks.md). | Placeholders from `storage format`. |
| `flash` | The reserve: disks are 80% busy. | Free space, then a smaller reserve. |
| `clips` | 1.9 operations a segment, and 1.5 segments delivered for each played. | Free space; manifests in memory; the first rungs in one file. |
| `no-history`, `cdn-origin` | Replicas serve only 60 to 68%, and memory nothing. | Free space, which needs no popularity. It was not measured here. |
| `generations` | The slowest disks are 0.81 to 0.95 busy, and the fastest 0.74 to 0.84. | Free space, placed by speed. |
| `full-disks` | Space. | The reserve, and the 5% that stay unused. |

## Imbalance was not the limit

Wrong guess, in the table above: that reads should leave a busy disk earlier. With 140 viewers of mixed bitrates, a disk's load has a standard deviation of 10% whatever the placement, and it moves within a minute.
The build of that table, without admission, played **173.7** viewers for each disk on seed 9201, with every disk 98 to 99% busy, no stall, and a p99 start of 0.49 s. Only 0.6% of the segments avoided
a replica. Back-pressure levels the disks once it matters, and any earlier use of fragments only costs disk time. The refusals came from admission's limit for each server.

## A cheaper set-up

Uploads took 13 of the set-up's 50 core-minutes, with a flat profile. The rest was 8 requests for each scaled object of a replica. Reading small objects in batches raised that from about 1 to 9 MB/s for each core.
