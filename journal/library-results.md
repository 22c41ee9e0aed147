# The trials behind the library's figures

**Problem.** Read replicas were tuned on seed 1, mostly without admission. The [published figures](figures-v0.7.0.md) needed the final code, the default policy and fresh seeds.
They come from the [second series](#second-series-files-stay-open), except where only the first ran a scenario.

## First series: every open is charged

### Method

Every trial ran `e68524d`, alone on an 8-core AMD EPYC VM. A search stepped the load up after a pass and down after a failure, for two or three trials. With replicas and without flash it never reached a failing load,
so those capacities are lower bounds. Trials of one catalog and seed shared a `--cluster-dir`, so a later one also had the view counts of the earlier ones. Each trial with replicas and without history had a new cluster.

### Findings

- **Flash misses 194 viewers for each disk.** At 186 all three seeds met the limits during the measurement, but only after about 400 starts had failed in the warm-up, which fails the trial.
- **Opening files costs about a tenth of the capacity with flash.** The scenarios keep that charge, because the [inode preload](cold-opens.md) was measured only on a loop device.
- **Without history the gains are at or just under their targets:** 1.18 for 1.2, and 1.31 and 1.34 for 1.35. Each had one trial with replicas, whose disks were 90 to 96% busy.
- **The playing viewers differ from the offered ones by up to 4%** in passing trials, which is as much as a step of the search. The figures quote the playing ones.
- **`vodstore plan` was within 4% on Zipf 0.6**, to which it had not been fitted. Its largest difference is +11%, for clips with replicas, against a lower bound.

### Library trials

Lag is the generator's p99 scheduling lag; above 20 ms a trial is invalid. Viewers are for each disk. One more trial, of seed 8102 at 121, did not start because a port was in use.

| Scenario | Replicas | Seed | Offered | Playing | Disks busy | p99 start | p99 seek | Stalled | Refused | Lag, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hard-disk-library` | No | 8101 | 84 | 81.6 | 0.98 | 0.689 s | 0.407 s | 0 | 0 | 2 | Pass |
| `hard-disk-library` | No | 8101 | 87 | 85.4 | 0.99 | never | 0.436 s | 0 | 20 | 1 | **Fail**: p99 startup never > 2s (20 of 858 late) |
| `hard-disk-library` | No | 8102 | 84 | 85.0 | 0.99 | 0.696 s | 0.415 s | 2 | 0 | 2 | Pass |
| `hard-disk-library` | No | 8102 | 87 | 85.2 | 0.99 | never | 0.419 s | 0 | 135 | 1 | **Fail**: p99 startup never > 2s (136 of 954 late) |
| `hard-disk-library` | No | 8103 | 84 | 84.0 | 0.99 | 0.689 s | 0.440 s | 1 | 0 | 1 | Pass |
| `hard-disk-library` | No | 8103 | 87 | 87.0 | 0.99 | never | 0.548 s | 0 | 52 | 5 | **Fail**: p99 startup never > 2s (52 of 916 late) |
| `hard-disk-library` | Yes | 8101 | 121 | 120.0 | 0.96 | 0.599 s | 0.482 s | 0 | 0 | 1 | Pass |
| `hard-disk-library` | Yes | 8101 | 125 | 123.2 | 0.97 | 0.643 s | 0.427 s | 0 | 0 | 1 | Pass |
| `hard-disk-library` | Yes | 8102 | 117 | 116.3 | 0.92 | 0.565 s | 0.423 s | 0 | 0 | 2 | Pass |
| `hard-disk-library` | Yes | 8103 | 121 | 119.5 | 0.93 | 0.496 s | 0.407 s | 0 | 0 | 2 | Pass |
| `hard-disk-library` | Yes | 8103 | 125 | 127.2 | 0.98 | 0.588 s | 0.472 s | 0 | 0 | 2 | Pass |
| `library-climb` | No | 8101 | 85 | 83.9 | 0.96 | 0.682 s | 0.423 s | 0 | 0 | 3 | Pass |
| `library-climb` | No | 8101 | 89 | 86.9 | 0.96 | 0.689 s | 0.407 s | 0 | 0 | 4 | Pass |
| `library-climb` | Yes | 8101 | 119 | 114.2 | 0.95 | 0.548 s | 0.432 s | 0 | 0 | 3 | Pass |
| `library-clips` | No | 8101 | 45 | 45.7 | 0.94 | 0.675 s | 0.548 s | 0 | 0 | 2 | Pass |
| `library-clips` | No | 8101 | 49 | 49.2 | 0.97 | 0.710 s | 0.816 s | 0 | 0 | 2 | Pass |
| `library-clips` | No | 8101 | 53 | 52.9 | 0.99 | 0.717 s | 5.142 s | 13 | 0 | 2 | **Fail**: p99 seek 5.142s > 2s (8 of 324 late); 81 starts failed in the warm-up |
| `library-clips` | Yes | 8101 | 66 | 65.8 | 0.90 | 0.624 s | 0.472 s | 0 | 0 | 1 | Pass |
| `library-faults` | Yes | 8101 | 103 | 101.7 | 0.90 | 0.636 s | 0.463 s | 0 | 0 | 2 | Pass |
| `library-flash` | Yes | 8101 | 178 | 176.2 | 0.97 | 0.501 s | 0.387 s | 0 | 0 | 2 | Pass |
| `library-flash` | Yes | 8101 | 186 | 177.9 | 0.99 | 0.527 s | 0.419 s | 0 | 0 | 2 | **Fail**: 374 starts failed in the warm-up |
| `library-flash` | Yes | 8102 | 178 | 176.3 | 0.99 | 0.511 s | 0.454 s | 0 | 0 | 3 | Pass |
| `library-flash` | Yes | 8102 | 186 | 180.1 | 0.99 | 0.527 s | 0.449 s | 0 | 0 | 2 | **Fail**: 441 starts failed in the warm-up |
| `library-flash` | Yes | 8103 | 178 | 176.6 | 0.97 | 0.532 s | 0.432 s | 0 | 0 | 4 | Pass |
| `library-flash` | Yes | 8103 | 186 | 181.6 | 0.99 | 0.506 s | 0.449 s | 2 | 0 | 2 | **Fail**: 387 starts failed in the warm-up |
| `library-flash`, `open_operations: 0` | Yes | 8101 | 194 | 196.5 | 0.99 | 0.440 s | 0.375 s | 0 | 0 | 2 | Pass |
| `library-flash`, `open_operations: 0` | Yes | 8102 | 194 | 196.8 | 0.99 | 0.792 s | 0.372 s | 0 | 16 | 2 | Pass |
| `library-flash`, `open_operations: 0` | Yes | 8103 | 194 | 189.9 | 0.99 | 0.486 s | 0.423 s | 1 | 0 | 2 | Pass |
| `library-no-history` | Yes | 8101 | 102 | 98.4 | 0.96 | 0.532 s | 0.458 s | 0 | 0 | 3 | Pass |
| `library-overload` | Yes | 8101 | 105 | 126.4 | 0.96 | never | 0.486 s | 2 | 4065 | 2 | Pass |
| `library-zipf` | No | 8101 | 81 | 82.7 | 0.99 | 1.424 s | 0.391 s | 0 | 6 | 2 | Pass |
| `library-zipf` | Yes | 8101 | 107 | 103.4 | 0.95 | 0.669 s | 0.440 s | 0 | 0 | 1 | Pass |
| `library-zipf` | Yes | 8101 | 112 | 110.2 | 0.98 | 0.605 s | 0.486 s | 0 | 0 | 1 | Pass |
| `library-zipf` | Yes | 8101 | 117 | 114.4 | 0.99 | 0.731 s | 0.463 s | 0 | 0 | 2 | Pass |

### Against v0.5.0

Each build ran its own scenario files with `GOMAXPROCS=4` on one 32-core AMD EPYC machine: the four hard-disk trials of a seed at the same time, then the three of `unequal`. Cells list seeds 8101 and 8102.
All passed, with a lag of at most 3 ms. Single files lose 2% without pacing, and their p99 start rises from 0.24 to 0.42 s, probably because urgent reads on busy disks are [hedged later](replica-reads.md).

| Scenario | Commit | Offered | Playing, or efficiency | Busy | p99 start, s | p99 seek, s | Stalled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hard-disk` | `a4af35a` | 149 | 148.1, 145.9 | 0.99, 0.98 | 0.25, 0.23 | 0.26, 0.46 | 0, 7 |
| `hard-disk` | `e68524d` | 145 | 143.9, 143.9 | 0.98, 0.97 | 0.42, 0.42 | 0.35, 0.35 | 0, 0 |
| `hard-disk-ladder` | `a4af35a` | 84 | 86.1, 84.5 | 0.97, 0.96 | 0.28, 0.28 | 1.05, 0.72 | 0, 0 |
| `hard-disk-ladder` | `e68524d` | 106 | 107.0, 105.8 | 0.97, 0.94 | 0.37, 0.36 | 0.35, 0.35 | 0, 0 |
| `unequal` | `a4af35a` | 0.96 | 0.970, 0.964 | 0.98, 0.96 | 0.28, 0.28 | 0.21, 0.24 | 0, 0 |
| `unequal` | `e68524d` | 0.96 | 0.980, 0.973 | 0.97, 0.97 | 0.19, 0.29 | 0.22, 0.34 | 0, 0 |
| `unequal` | `e68524d` | 0.90 | 0.931, 0.906 | 0.93, 0.91 | 0.22, 0.22 | 0.28, 0.19 | 0, 0 |

### Further trials

All ran `e68524d` once.

| Scenario | Seed | Offered | Playing | Result |
| --- | --- | --- | --- | --- |
| `hard-disk-library` | 8102 | 123; 126 | 121.0; 127.0 | Passed |
| `hard-disk-library` | 8101 | 109 | 109.4 | Passed |
| The same with 10 MB of node memory for each viewer | 8102 | 109 | 110.1 | Passed |
| The library with one of 24 servers killed | 8101 | 111 | 112.2 | Passed |
| `library-premiere` | 8103 | 109 | 111.5 | Passed |
| `library-overload` without replicas | 8101 | 73 before the surge | 81.3 | Passed |
| `hard-disk-ladder` for 30 minutes | 8101 | 100 | 100.6 | Passed |
| `library-flash` with 100 GB | 8101; 8102; 8103 | 146; 152; 150 | 136.1; 135.5; 138.4 | Invalid: flash served at most 0.1% of the bytes after `flash_bytes` changed on a reused cluster, for an unknown reason |
| `library-flash` with free opens | 8103 | 201 | 194.0 | Failed: 259 refusals |
| `library-flash` with free opens | 8101 | 194 | 154.2 | Failed: 888 refusals. Flash served 0.1% of the bytes, against 34% in the trial that passed. It reused the data directories of the 100 GB trial; the cause was not established |

## Second series: files stay open

### Findings

Means of the highest passes, in playing viewers for each disk. Only Zipf 0.6 with replicas and clips without them have a failure above the pass for the same seed; the others are lower bounds.

| Scenario | First series | Second series | Without replicas | Gain | Over the first series without replicas | Target; minimum |
| --- | --- | --- | --- | --- | --- | --- |
| `hard-disk-library` | 125.8 | 137.6 | 92.9 | 1.48 | 1.65 | 1.5, missed; 1.35, met |
| `library-flash` | 176.4 | 202.7 | 92.9, without flash | 2.18 | 2.43 | 194 viewers, met; 2.2, missed |
| `library-no-history` | 98.4 | 108.7 | 92.9, from the first row | 1.17 | 1.30 | 1.2, missed; 1.15, met |
| `library-climb` | 114.2 | 137.4 | 102.1 | 1.346 | 1.58 | 1.35, missed; 1.2, met |
| `library-clips` | 65.8 | 94.3 | 63.5 | 1.49 | 1.92 | 1.35, met |
| `library-zipf` | 114.4 | 122.9 | 91.6 | 1.34 | 1.49 | |

- **Most of the rise is that files stay open**, so the emulated charge for opens no longer applies. With free opens, `e68524d` had already carried 190 to 197 with flash.
  On a real file system, open files are [usually no gain](cold-opens.md) over the earlier preload, so the ratios over the first series overstate what replicas bring. The two builds were not alternated.
- **The gains that miss are within 3% of their targets**, or about one step of the search.
- **The baseline has two passing seeds.** Seed 8103 failed at the same offered load, with 96.8 playing, and was not tried at a lower one.
- **`vodstore plan` at `3b1c659` is within 9% of every other highest pass**, and within 5% of those on seeds 8101 to 8103.

### Trials of `754e305`

Four trials ran at a time, each on 8 cores of an otherwise idle 32-core AMD EPYC machine. Each began from a copy of a cluster that had seen no trial's viewers, only a few seconds of one viewer for each disk during its set-up.
No viewer stalled. Operations and disk time are for each played segment. Replica hits are a share of the fetched objects, and flash hits of the bytes; the space of both is weighted to the whole library.

| Scenario | Replicas | Seed | Offered | Playing | Disks busy | Operations; ms | Replica hits; space | Flash hits; GB | p99 start, s | p99 seek, s | Refused | Lag, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hard-disk-library` | No | 8101 | 93 | 92.0 | 0.99 | 1.83; 42.9 | | | 0.662 | 0.436 | 0 | 1 | Pass |
| `hard-disk-library` | No | 8102 | 93 | 93.8 | 0.99 | 1.82; 42.2 | | | 0.655 | 0.383 | 0 | 1 | Pass |
| `hard-disk-library` | No | 8103 | 93 | 96.8 | 0.99 | 1.76; 40.8 | | | never | 0.423 | 87 | 1 | **Fail**: 85 of 991 starts late |
| `hard-disk-library` | Yes | 8101 | 137 | 137.3 | 0.98 | 0.83; 28.6 | 81.1%; 4.92% | | 0.511 | 0.407 | 0 | 1 | Pass |
| `hard-disk-library` | Yes | 8102 | 137 | 138.8 | 0.98 | 0.81; 28.3 | 81.6%; 4.90% | | 0.491 | 0.411 | 0 | 1 | Pass |
| `hard-disk-library` | Yes | 8103 | 137 | 136.8 | 0.98 | 0.80; 28.7 | 80.5%; 4.93% | | 0.491 | 0.399 | 0 | 1 | Pass |
| `library-flash` | Yes | 8101 | 199 | 195.0 | 0.98 | 0.55; 20.0 | 80.3%; 4.94% | 35.6%; 585 | 0.472 | 0.423 | 0 | 2 | Pass |
| `library-flash` | Yes | 8101 | 204 | 202.4 | 0.98 | 0.53; 19.4 | 80.9%; 4.92% | 36.8%; 539 | 0.463 | 0.407 | 0 | 2 | Pass |
| `library-flash` | Yes | 8102 | 199 | 200.1 | 0.99 | 0.54; 19.7 | 81.2%; 4.95% | 37.1%; 556 | 0.472 | 0.395 | 0 | 2 | Pass |
| `library-flash` | Yes | 8102 | 204 | 202.5 | 0.99 | 0.53; 19.5 | 81.2%; 4.91% | 37.7%; 560 | 0.467 | 0.395 | 0 | 2 | Pass |
| `library-flash` | Yes | 8103 | 199 | 197.7 | 0.97 | 0.55; 19.7 | 81.0%; 4.99% | 36.5%; 603 | 0.472 | 0.372 | 0 | 2 | Pass |
| `library-flash` | Yes | 8103 | 206.5 | 203.1 | 0.98 | 0.54; 19.3 | 80.6%; 4.93% | 36.2%; 576 | 0.467 | 0.387 | 0 | 2 | Pass |
| `library-zipf` | No | 8101 | 92 | 91.6 | 0.99 | 1.91; 43.2 | | | 0.662 | 0.407 | 0 | 1 | Pass |
| `library-zipf` | Yes | 8101 | 122 | 120.7 | 0.98 | 0.85; 32.4 | 72.1%; 4.81% | | 0.506 | 0.423 | 0 | 2 | Pass |
| `library-zipf` | Yes | 8101 | 125 | 122.9 | 0.99 | 0.87; 32.1 | 71.8%; 4.92% | | 0.532 | 0.440 | 0 | 1 | Pass |
| `library-zipf` | Yes | 8101 | 128.1 | 127.4 | 0.99 | 0.83; 31.0 | 72.6%; 4.91% | | never | 0.445 | 44 | 2 | **Fail**: 44 of 1,359 starts late |

These ran with replicas on 8 cores of a busy 32-core machine.

| Scenario | Seed | Offered | Playing | Disks busy | Lag, ms | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `library-flash` with 100 GB | 1 | 160 | 161.0 | 0.94 | 5 | Pass: p99 start 0.496 s. Flash held 84 GB and served 24% of the bytes |
| `library-hiccups` | 1 | 122 | 123.2 | 0.96 | 6 | Pass: p99 start 0.696 s |
| `hard-disk-library` with a budget of 15% | 1 | 155 | 116.8 | 0.90 | 166 | **Fail**, and invalid because other tests used its cores: 1,289 refusals, 864 stalled viewers |
| `library-clips` | 9101 | | | | | No result: terminated during its uploads |
| `library-clips`, repeated | 9101 | 96 | 94.3 | 0.92 | 4 | Pass |
| `library-no-history` | 9101 | | | | | Cancelled before it began |

### Trials of `c93cd3e`

Five trials of seed 9101 ran at a time, each on a new cluster and 6 cores of a 32-core machine. A time limit cut off 14 more, which have no result.

| Scenario | Replicas | Offered | Playing | Disks busy | Result |
| --- | --- | --- | --- | --- | --- |
| `library-climb` | No | 95; 98.6; 101.1 | 98.0; 97.5; 102.1 | 0.97; 0.98; 0.98 | Pass |
| `library-climb` | Yes | 127; 137.5 | 127.1; 137.4 | 0.94; 0.98 | Pass |
| `library-clips` | No | 60; 62.3 | 58.3; 63.5 | 0.97; 0.99 | Pass |
| `library-clips` | No | 63.9 | 64.5 | | **Fail**: p99 seek 3.1 s |
| `library-clips` | Yes | 80 | 80.1 | 0.80 | Pass |
| `library-hiccups` | No | 90; 92.2; 94.5 | 89.9; 93.8; 97.0 | 0.98; 0.99; 0.99 | Pass |
| `library-no-history` | Yes | 109 | 108.7 | 0.96 | Pass |
| `library-zipf` | No | 88; 90.2; 92.5 | 87.0; 89.2; 91.5 | 0.99 in the last | Pass |

### Trials of development builds

These used seed 1, on which the code was tuned, on a busy machine. The first three rows precede `c93cd3e`, and the others are near it.

| Scenario | Offered | Playing | Disks busy | Result |
| --- | --- | --- | --- | --- |
| `library-flash`, before files stayed open | 178 | 164.8 | 0.95 | **Fail**: 913 starts failed in the warm-up |
| `library-flash` | 194 | 199.0 | 0.99 | Pass |
| `library-flash` | 194 | 198.9 | 0.98 | Pass |
| `library-flash` | 197 | 201.8 | 0.98 | Pass, with 591 GB |
| `hard-disk-library` without replicas | 88 | 89.4 | 0.98 | Pass |
| `hard-disk-library` | 135 | 136.2 | 0.98 | Met the playback limits, but **failed** the audit, which counted an earlier trial's flash until `e7b78ac`. Flash served nothing |
| The same with a budget of 15% | 146 | 142.9 | 0.93 | The same |

The fault trials near `04c8cf5` are in [rolling-restart](rolling-restart.md#result). On that build, `library-overload` admitted 140 viewers for each disk during its pause, and none stalled.

## Comparisons with v0.5.0 and v0.6.0

### Hard disks

These scenarios have 48 disks, two gateways, no view counts and no cost for opening a file. The two builds ran at the same time on 32 cores, with seeds 8101 and 8102 and one load each. v0.5.0 paced its responses, which harmed real players.

| Scenario | `e68524d` | p99 start, s | v0.5.0 (`a4af35a`) | p99 start, s |
| --- | --- | --- | --- | --- |
| `hard-disk`: single files | 144+, 144+ | 0.42 | 148+, 146+ | 0.23-0.25 |
| `hard-disk-ladder` | 107+, 106+ | 0.36-0.37 | 86+, 85+ | 0.28 |

### The reserve

With the default reserve, `7f4c0bc` passed with 117+, 120+ and 118 playing viewers for each disk on seeds 8101 to 8103; the last refused 38 of 1,229 starts at 120. `vodstore plan` predicts 108.
v0.6.0, which has no reserve, passed with 142+, 143 and 145+. The two ran alternately, four loads at a time on an otherwise idle machine. Without a reserve, `c9cde9c` passed with 137+ on seed 8101.

### CPU

Alternating three times with v0.5.0 (`go run ./test/peers vodstore --duration 2s --pause 0 --executable …`), `3b1c659` took 2.29 to 2.88 CPU s/GB against 1.94 to 2.86.
Its 16 KiB cache hits took 0.087 to 0.104 ms against 0.065 to 0.087.
