# A benchmark for a library of 40 million ladders

**Problem.** The hard-disk scenarios could not judge read replicas. Their long tail was equally popular throughout, so no ranking could gain or lose. They also misjudged cold starts: manifests
were charged at 1,000 times their proportion, which gave the published 52 viewers for each disk, and opening a file was free.

The new scenario has to meet three conditions at once: the most popular x% of the bytes get the starts that they get among 40 million videos at Zipf 0.8, three quarters of the starts are cold, and it fits one machine.

## The catalog

| Option | Verdict |
| --- | --- |
| Each of 3,600 videos stands for 11,111 ranks | The budget of 5% applies literally. But the top 5% is 180 videos with 54% of the starts, so these are never cold: 58% of all starts read a manifest, and with replicas, memory served 9.6% of the bytes. Kept as `library-uniform.yaml`, for a check. |
| The same with enough videos to be cold | About 25,000 videos, or 75 GB. |
| A smaller byte scale | An audio block already has 8 bytes of data and 12 of header. |
| **A stratified sample** | Chosen. After 200 popular videos, each stands for a range of ranks with an equal share of the starts, and they start in rotation. 89% of the starts read a manifest, and memory serves 3 to 4%. |

The sample stores only videos that a trial will play, so the popular ones are over-represented: the library's 5% is 23% of the sample. The benchmark has to convert the budgets.

Each video gets the view count of one real video, drawn from a Poisson distribution whose mean is off by a log-normal factor (σ = 0.5); 3% of the videos get none. The summed count of its whole range would have been the true popularity in disguise.

## What failed

- **A calculated budget.** Ranking the library with the controller's model gave 24.4% for the sample. An audit that weights the actual replicas found 5.6 to 7.1% of the library. The marginal replicas belong to videos with large weights, so an
  error of 3% in the sample's bytes is one of 8% in the library's, and the controller ranks with the disks and the viewing that it has measured. The set-up now measures and corrects the budget. A full Newton step overshot to 3.6%, so it takes 60% of one.
  The excess had flattered the disk time by only 1 to 3%.
- **Flash had no such audit**, because gateways do not know what is on it. The benchmark now weights the files in a local cluster's flash directories. For a nominal 650 GB, a fresh set-up had 591, and reused ones 665 and 703.
- **Repeating a seed on a reused cluster.** The first trial's views predict the second's, and flash then served 39% of the bytes instead of 37%. Published figures need a set-up that has had no viewers.
- **Injecting the service times when the viewers arrive.** Nodes without a fitted model read short windows, and 300 of 1,680 viewers saturated the disks. The set-up now waits for the fits.
- **Fewer videos.** With 40 for each disk instead of 150, files stay open and manifests cached. `library-flash.yaml` then took 20.1 ms for each segment instead of 21.3. The full-size scenarios accept that bias of 6%, because building each replica takes about 50 ms of CPU time.

## First results

Each line is one run of seed 1 on an 8-core VM, at `7c6776f` or, for the load of 81, also `b4997c7`. The counts are for each played segment.

```sh
vodstore bench scenarios/hard-disk-library.yaml --policy full,no-replicas --viewers-per-disk 84
```

| Gateways | Replicas | Viewers for each disk | Disk ms | Storage and gateway calls | Lookups | Demand entries |
| --- | --- | --- | --- | --- | --- | --- |
| 2, sticky | No | 81.0 | 48.4 | 23.2 + 0 | 0.023 | 4.9 |
| Any of 12 | No | 81.1 | 48.5 | 23.8 + 2.6 | 0.023 | 5.2 |
| Any of 100 | No | 80.9 | 48.5 | 23.9 + 3.0 | 0.023 | 5.5 |
| 2, sticky | No | 83.7; 88 fails | 47.2 | | | |
| Any of 12 | No | **83.9**; 88 fails | 47.1 | | | |
| Any of 100 | No | 83.9, with a scheduling lag of 27 ms | 47.1 | | | |
| Any of 12 | 4.85% | **121.3**, the highest tried | 32.0 | | | |

We had expected 70 to 80 without replicas. Seek order gains more as the queues grow: a segment took 51.8 ms at 70 viewers. Disk times therefore compare only at equal utilization.

Replicas gain 45%. With the literal budget, `library-uniform.yaml` went from 90.7 to at least 128.1 viewers, and from 42.8 to 29.2 ms, so the gain does not come from the conversion.
