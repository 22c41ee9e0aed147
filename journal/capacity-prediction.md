# Predicting capacity

**Problem.** `vodstore plan` must predict the benchmark's capacity within 10%, without a cluster.

The roofline times a constant would be that close for `full` on a large fleet. It would be wrong for exactly the cases that a user
asks about: a fleet whose fastest server is a large reserve, a premiere, a small budget for extra copies. A discrete-event
simulation would need a second implementation of the read path. So the command runs the real planner on constant rates, applies
its proposals at once, and reads the limit from the result: the admission limit with Erlang's B formula for `full`, and the bound
on late starts for fixed probabilities.

Efficiency on `ablation.yaml`, predicted / measured, on quiet 8-core VMs. The searches ended at steps of 0.03 to 0.06.

| Policy | Seed 1 | Seed 2 | Seed 3 | Worst error |
| --- | --- | --- | --- | --- |
| `full` | 0.922 / 0.918 | 0.928 / 0.902 | | 3% |
| `model` | 0.755 / 0.756 | 0.755 / 0.683 | | 11% |
| `least-loaded` | 0.872 / 0.895 | 0.865 / 0.909 | 0.904 / 0.917 | 5%, fitted |
| `read-all` | 0.774 / 0.799 | 0.768 / 0.760 | 0.803 / 0.745 | 8%, fitted |
| `uniform` | 0.358 / 0.362 | 0.445 / 0.309 | 0.405 / 0.403 | **44%** |
| `static` | 0.275 / 0.349 | 0.360 / 0.413 | 0.342 / 0.374 | **21%** |

For `full` on other fleets, against the highest efficiency that passed: `unequal` 0.973 / 0.973 and 0.963, `very-unequal`
0.937 / 0.944, `premiere` 0.959 / 0.936.

The model has nothing to say about `least-loaded` and `read-all`, so their two constants were fitted to these same runs; the first
guess, 0.93 for both, was off by up to 15%. `uniform` and `static` are limited by whichever slow server happens to hold the most
popular videos. The prediction draws its own placement, so it matches their average (0.40 / 0.36 and 0.33 / 0.38) better than any one run.

So for policies without moves the command now draws up to 41 placements, and prints their median and range. On `unequal.yaml`
90% of them give 0.41 to 0.49 for `uniform`, and 0.35 to 0.45 for `static`: most of the error was the spread of the trials themselves.

## Hard disks

The planner's balance says little here: capacity follows from the disk time of a viewer. The simulator needs minutes, and cannot hold 40 million videos.
So the command plays 10,000 sessions on a [weighted sample](library-benchmark.md) of 4,000 videos, which takes about a second for any size. It reuses the production models:
the controller's ranking decides what has a replica or is on flash, the gateways' rule cuts the requests into windows, `model.Disk` prices them, and `cachemodel` gives the hits of the remaining memory.

The first version had its own formulas for disk time and hits, approximated a ladder by runs of equal length, and ignored the size of the disks. It was up to 18% too high, and proposed 283 disks for 18 PB behind a CDN.

Viewers for each disk, at the memory of the measured load:

| Scenario | Replicas | Predicted | Highest pass (disks busy) | Difference |
| --- | --- | --- | --- | --- |
| `hard-disk` | Yes | 141 | 147 (98%) | -4% |
| `hard-disk-cached` | Yes | 155 | 170 (94%) | -9% |
| `hard-disk-flash` | No | 223 | 224 (93%) | -0% |
| `hard-disk-ladder` | No | 90 | 88 (98%) | +3% |
| `hard-disk-ladder` | Yes | 109 | 106 (92%) | +3% |
| `hard-disk-library` | No | 85 | 84 (99%) | +1% |
| `hard-disk-library` | Yes | 125 | 121 (97%) | +3% |
| `library-flash` | Yes | 184 | 176 (94%) | +5% |
| `library-hiccups` | No | 83 | 81 (98%) | +3% |
| `library-hiccups` | Yes | 116 | 110 (93%) | +6% |
| `library-uniform` | No | 88 | 91 (97%) | -3% |
| `library-uniform` | Yes | 132 | 128 (93%) | +3% |
| `library-no-history` | Yes | 101 | 104 (96%) | -3% |
| `library-climb` | No | 90 | 84 (96%) | +7% |
| `library-climb` | Yes | 116 | 122 (98%) | -5% |

Each pass is one run of seed 1 on an 8-core VM, with `7c6776f` or a build close to it; that of `hard-disk-flash` is from v0.5.0. Only `hard-disk-library` without replicas was also tried at a failing load, so the others are lower bounds.
The factor of 0.92 for usable disk time was fitted to the earlier version. The other constants were estimated after one library trial, and not adjusted afterwards.

Nodes later [kept their files open](cold-opens.md), so the cost of opens was removed, without fitting anything again. `hard-disk-library` is then predicted at 133 and 92, with and without replicas, against passes at 136 and 89,
and `library-flash` at 201 against 202.

**What it misses.** With the cost of opens, it predicted 73 for `library-clips` with replicas, and the measured disk time allowed 69. Nothing was measured behind a CDN or with several disks in a server. The rebuild time is a calculation.

**What failed.** The nodes' caches admit by frequency, so they hit more often than the LRU of `cachemodel`: on `hard-disk-cached` they saved about a fifth of the disk time, against a predicted tenth. Counting each cache three times
corrected that row, but put `hard-disk-flash` 36% too high. A buyer is better served by the underestimate.

## Predictions for the full library, before assigned memory

| Each server has4 GB of cache memory, and | Predicted viewers | Load at the peak | Gateways | Rebuild of one server at the peak |
| --- | --- | --- | --- | --- |
| One hard disk | 208,000 | 168% | 132 | 71 minutes |
| One hard disk and 100 GB of flash | 295,000 | 119% | 132 | 71 minutes |
| One hard disk and 650 GB of flash | 373,000 | 94% | 132 | 57 minutes |
| Two hard disks | 407,000 | 86% | 132 | 23 minutes |
| One hard disk, behind a CDN that serves 90% | 1,339,000 | 26% | 15 | 18 minutes |
| One hard disk and 100 GB of flash, for 40 million single files | 354,000 | 99% | 132 | 68 minutes |

Keep the load under 90%. The prediction assumes the default admission reserve, a week of view counts and no faults. It is within about 10% of the capacities measured on
[24 and 48 emulated disks](capacity-prediction.md#hard-disks); the benchmarks have the larger runs.
The peak of 219 GB/s needs the same gateways behind any balancer, and 438 GB/s of network in all.
