# Where a disk's time goes at the admission limit

**Problem.** Assigned memory, alternates, outer cylinders and a lower reserve had landed without a measurement of what they left.

## Method

```sh
sudo test/bench/capacity.py --bench ./vodstore --seed 9401 --cluster-dir /dev/shm/library library=165,auto memory=200,auto zones=235 flash=280
```

Each trial of `812a6a88` measured 75 s, once, with default settings, on emulated disks. The first four rows had 8 cores and seed 9401. The others shared 32 cores and had seed 9402. The p99 scheduling lag was at most 8 ms.
Transfers and hiccups are the nodes' counted bytes and operations, priced by their fitted models. Players count the bytes that they discard. Positioning is the rest of the measured busy time.

## The table

Figures are milliseconds of one disk for each played segment of 4 s, so the viewers for each disk are 4,000 over the sum. The **limit** is the disks' bandwidth over the played bytes that no cache serves.

| Scenario | Played | Discarded by players | Read and never requested | Positioning | Hiccups | Idle | Viewers | Limit | Busy: mean; 90%; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `library` | 11.4 | 3.1 | 2.1 | 3.0 | 1.5 | 1.1 | 179 | 351 | 0.95; 0.96; 0.97 |
| `memory` | 10.1 | 2.8 | 2.3 | 2.2 | 1.2 | 1.0 | 204 | 396 | 0.95; 0.97; 0.97 |
| `zones`, with refusals | 8.7 | 2.4 | 2.0 | 2.2 | 1.2 | 0.5 | 236 | 460 | 0.97; 0.98; 0.99 |
| `flash`, with refusals | 7.1 | 1.8 | 1.5 | 2.0 | 0.9 | **3.2** | 245 | 563 | 0.81; 0.86; 0.87 |
| `cdn-origin` | 12.8 | 3.4 | 2.5 | 3.0 | 1.4 | 0.4 | 170 | 313 | 0.98; 0.99; 0.99 |
| `no-history`, below its limit | 11.8 | 3.3 | 2.5 | 3.4 | 1.8 | 3.8 | 150 | 339 | 0.86; 0.92; 0.94 |
| `generations` | 14.0 | 3.9 | 2.2 | 3.6 | 1.9 | 3.0 | 140 | 286 | 0.89; 0.98; 0.98 |
| `full-disks` | 11.9 | 3.3 | 3.2 | 5.8 | 2.9 | 1.1 | 141 | 336 | 0.96; 0.97; 0.97 |
| `clips`, with refusals | 5.7 | 3.0 | 1.7 | **8.8** | **4.4** | 1.9 | 157 | 702 | 0.93; 0.94; 0.94 |

The median start took 0.10 s in `library`, and the slowest 1% over 0.54 s, which is one hiccup.

- **Most rows are within twice their limit, and have no tail.** The busiest of equal disks is 2 points above the mean, because reads choose between alternates.
- **Admission leaves little idle,** except with flash. Its reserve is covered by the viewers who finish, and by their buffers.
- **Clips are bound by operations:** 1.02 for each played segment, or 9 for each start. By the gateways' counts, one is the manifest, and about four read fragments, for the 9% of the objects that have no replica.

## Idle disks beside flash: two errors of the forecast

A log of admission's terms showed both. Flash and memory served 63% of the objects but 39% of the bytes, because they prefer audio.

| Term | Was | Error | Is |
| --- | --- | --- | --- |
| Load that a paused server's reads add, over their present load | 3.1 | Each lost hit cost as much as a miss read from fragments. Most are small, or have an alternate. | 1.35 |
| Growth of the operations once viewers disperse | 1.8 to 2.0 | Every request was to need window memory, although hits need none. | 1.0 |

| `capacity-flash`, seed 9401 | Offered | Admitted for each disk | Busy |
| --- | --- | --- | --- |
| Before, two runs | 280 | 244.7; 250.0 | 0.81; 0.80 |
| With both corrections, and a tenth less flash (see below) | 285 | **278.6** | 0.95 |

They were not run separately. By the logged terms, the first raises the limit by 7%, and the second by 6 to 11%. Neither acts without assigned caches.
With twice the arrivals at 240 and a server paused for 3 minutes, 267 viewers played for each disk and none stalled. That trial's cores were saturated, with a scheduling lag of 64 ms.

## The largest waste: bytes that players discard

A patched controller deferred buffers over 30 s whenever the disks were over 70% busy. `capacity-memory` at 204 viewers, once each:

| Deferral | Discarded | Disk time | Admission usage | p99 segment |
| --- | --- | --- | --- | --- |
| Under overload only | 2.8 ms | 18.6 ms | 0.94 | 1.0 s |
| Whenever busy | 2.2 ms | 17.8 ms | 0.94 | 3.2 s |

**It saves 4% of the disk time and admits nobody more.** Admission counts on the buffers that deferral takes away. By its model, hls.js also cannot climb while its segments arrive at 1.25 times their bitrate. It was not kept.

## The audit of memory failed: the benchmark was wrong

Nodes never exceeded their cap. The benchmark gives its sample less memory than a real server has, and then weights what the controller assigned. That came to 22.9 to 26.2 GB, where 20.9 are assignable.
In one trial the sample's bytes were 2.5% *below* the conversion's, and the library's 13% above: the controller had chosen 0.5 GB of videos with under 2,048 views instead of more popular ones, and those weigh up to several hundred times.
The conversion is the best choice under its own model, so deviations can hardly lower the weight. It now aims at 85% of the library's memory and flash. The audit's limits are unchanged.

## After these changes

Each trial measured 3 minutes (`flash`: 76 s), once. Five clusters shared 32 cores, with a scheduling lag of at most 4 ms. The first four rows are `1ab8f522` with seeds 9411 to 9413, and the others `cb717fb3` with seed 9414.
A `*` marks a trial that **failed**, because 1.1 to 2.9% of its starts were refused. The disk time is that of the second seed, in the order of the first table.

| Scenario | Offered | Playing | Target | v0.7.0 | `vodstore plan` | Disk time without idle | Busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `library` | 178 | 180.0; 175.6; 177.8 | 165 | 116.6; 113.4 | 176 | 11.7; 3.3; 2.1; 3.4; 1.6 | 0.96 to 0.99 |
| `memory` | 204 | 204.4; 202.4; 205.4\* | 200 | Refuses at 130 and 131 | 198 | 10.0; 2.9; 2.2; 2.5; 1.2 | 0.95 to 0.97 |
| `zones` | 235 | 235.8\*; 236.3; 237.7\* | 235 | 129.6 | 234 | 8.5; 2.3; 2.0; 2.5; 1.1 | 0.97 to 0.98 |
| `flash` | 270 | 268.9\*; 267.0; 271.6\* | **290** | 159.3+ | 276 | 6.9; 2.0; 1.5; 1.9; 1.1 | 0.90 to 0.95 |
| `cdn-origin` | 164 | 165.8 | 146 | 97.2 | 161 | 13.0; 3.6; 2.7; 3.0; 1.5 | 0.98 |
| `no-history` | 166 | 171.2 | 146 | 97.3 | 166 | 11.6; 3.2; 2.2; 3.5; 1.8 | 0.95 |
| `clips` | 150 | 149.5 | 129 | 86.3+ | **190** | 5.8; 3.1; 1.7; 8.9; 4.4 | 0.89 |
| `generations` | 145 | 146.5 | 143 | 95.5+ | 145 | 14.0; 4.0; 2.0; 3.8; 1.8 | 0.93 |
| `full-disks` with `fill: 0.918`, which left 5.3% | 136 | 136.9 | 130 | 116.1 | 144, at the file's fill | 12.1; 3.3; 3.1; 6.3; 3.3 | 0.96 |

v0.7.0 ran `library` and `memory` beside the new build, on the first two seeds, and refused starts at 119 in `library`. Its other figures are [the earlier baselines](capacity-baselines.md). The builds were not alternated.
The played bitrate was 4.91 to 5.08 Mbit/s, and 2.62 for clips. These players do not adapt, so load cannot lower it.

**No valid trial lasted 15 minutes.** The longest, 10 minutes of `memory` at 202 on seed 9401 with `cb717fb3`, played 202.5 without a stall, but **failed**: 1.2% of its starts were refused. So its lasting capacity is a little lower.
A 15-minute trial of `memory` at 203 played 197.9 and started 4.1% of its viewers late, with a scheduling lag of 33 ms. A `zones` trial at 237 refused 6.7%, with a lag of 26 ms. Another was interrupted, because other jobs took its cores.

## What stands in the way

| Obstacle | Measurement | What it would take |
| --- | --- | --- |
| The disks are full. | 95 to 99% busy at the limit of equal disks, except with clips and flash | Fewer bytes or operations. Admission and balance have at most 5% left. |
| Players discard 22% of the bytes that they fetch. | 2 to 4 ms | Shorter buffers in the players. Deferral gained nothing. |
| Nobody knows when a viewer will leave, seek or switch. | Unrequested bytes, positioning and hiccups take 6 to 7 ms. | [Better window rules](switch-forecast.md) gain 1%. |
| Flash serves 38% of the bytes. | 13.4 to 14.0 ms allow 286 to 299 viewers on disks that are never idle. | More flash, or exact popularity, which [gives 45%](assigned-memory.md). |
| A clip needs 9 operations. | 13 of its 24 ms | One read for the manifest, the audio and the first rungs, which is a format change. |
| The slowest generation gets too little load. | Its disks were 0.79 to 0.89 busy, and the others 0.96 to 0.99. | Placement by the time of a whole window. The cause was not traced; at most 3% (calculated). |

**`vodstore plan` is 27% too high for clips.** It expects 0.76 operations a segment where 1.03 were measured. Part of that is the trial's: its scaled files left replicas 45.7% of the stored bytes instead of 52%,
and with that space the prediction falls by 8%. Fitting the seek time and the usable disk time again would not have lowered it (calculated). The rest is unexplained.
