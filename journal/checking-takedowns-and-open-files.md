# Checking takedowns, open files and the admission limit

**Problem.** The [previous check](checking-read-replicas.md) ended with three failed runs. Their fixes changed how a proxy's hits are authorized, when a write is acknowledged
and how tus orders chunks. Storage nodes also began to keep all files open, and to refill flash. The [method](fault-checking.md) is unchanged, and the check was again written apart from the code.

## What was added

| Addition | Why |
| --- | --- |
| Every file of a running node is exchanged for an identical copy | All earlier corruptions wrote in place, so a descriptor never referred to a replaced inode |
| Flash is emptied under a running node, beside its other faults | The node must notice that, and reopens the directory while it reads and writes |
| At the end, no storage node may have a copy open | A leaked descriptor keeps the space of a deleted file, which no listing shows |

## Bugs in the product

Reading found all three, and a script confirmed each. No random run could have: their clients hide no files, use no command line, and impair one gateway at a time.

| Bug | Evidence | Fix |
| --- | --- | --- |
| A hidden file returned whenever metadata took over 1 s, because the last patterns that a gateway had read never aged | 200 on a new stream 30 s after the hiding, even from the gateway that had executed it | `b0f3351` |
| nginx accepted a token alone after two silent gateways, although a third would have answered | 2 of 4 deleted segments were served while 3 of 4 gateways were paused | `b0f3351` |
| `vodstore delete` failed during a rebuild and never repeated an interrupted delete, because it stopped after its lookup | Exit status 1, while `files hide` worked | `b7fb475` |

A fourth stood in the documents as a caveat: model seeds 636 and 4180 [lost an acknowledged upload](late-markers.md#what-remains). `3b1c659` fixes it.

The first script for nginx found nothing in 4,000 requests. At 80 requests a second, other requests had already marked both paused gateways as failed. It took one request at a time.

These guesses were wrong:

- That a gateway which is paused with 32 writes in progress, for a whole rebuild, acknowledges a lost one. Ten such rebuilds of real processes lost and revived nothing.
- That the faster remuxing and the concurrent spooling of edits change bytes. The segments and sources of 14 videos equalled those of `e6590ba`, including a title of 215 MB that was edited with 4 nodes down.
- That repair had become slower. Its faults lasted three times as long as in earlier runs, but on saturated cores. Side by side with seed 8212, corrupt files were repaired in a median of 20 s, and in 29 s by `e6590ba`.

## Bugs in the checks

A second model read both changes.

| Report | Cause | Change |
| --- | --- | --- |
| No order explains the writes of one ID | An upload's gateway was killed after the commit, and the version appeared only as `replaced` in the next upload's response. The checker took an unknown version for none | It must be an unanswered upload that no record identifies. An invented version after a delete, which used to pass, now fails |
| Read replicas exist before the upgrade from `e6590ba` | That build has them | The assertion applies to builds without them |

## At the admission limit

```yaml
extends: hard-disk-library.yaml
viewers_per_disk: 100
duration: 22m
cluster: {gateways: 4}
fleet:
  - {servers: 16, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms, open_operations: 1}
catalog:
  groups:
    - videos: 120
      zipf: 0.8
      sample: {of: 40000000, stride: 112.5, head: 12}
      lengths: [{length: 22m, weight: 30}, {length: 45m, weight: 60}, {length: 90m, weight: 10}]
load_changes:
  - {at: 0s, factor: 4}
faults:
  - {name: first-pause, at: 3m, duration: 4m, action: pause, target: one-per-set}
  - {name: second-pause, at: 11m, action: pause, target: one-per-set}
  - {name: failover, at: 15m, duration: 1m, action: kill, target: controller}
limits: {admitted_only: true, stall_ratio: 0.01}
efficiency_window: second-pause
```

Each trial had seed 8201 and 4 cores, and refused about two thirds of 20,340 starts.

| Commit | Scheduling lag, p99 | Viewers per disk | Stalled viewers | Worst stall ratio | Result |
| --- | --- | --- | --- | --- | --- |
| `e3924c8` | 87 ms | 99 | 331 | 0.13% | Invalid: another job saturated the cores |
| `78c9312` | 4 ms | 130 | 1, for 0.6 s | under 0.0001% | P4 held. **The trial failed** its audit of the replicas, at 5.78% of the library |
| `28faa57` | 52 ms | 115 | 105 | 0.01% | Invalid: other jobs saturated the cores for the first minutes, in which all stalls fell. The audit failed at 5.67% |

The controller stayed at about the budget that it was given for the sample, 27%. The audit weights each replica by the library's videos that it stands for. Probably 22 minutes of starts
made the sample's tail look popular; that was not verified. So 130 viewers is no capacity figure. Admission is the same in the last two rows.

After each shortage of CPU time, nearly all starts were refused for about 5 minutes, while the disks' utilization fell to 50%. That would fit the slow recovery of a saturated gateway's limit.

## The soak

The [result](fault-checking.md#results-up-to-v070-and-shortly-after-it) is invalid for its latencies, but 2.8 million segments were correct. These are means for each process.

| Minute | Gateway | Storage node | Controller | Metadata member |
| --- | --- | --- | --- | --- |
| 6 | 588 MiB, 824 descriptors | 54 MiB, 19 and 272 open copies | 58 MiB, 70 | 91 MiB, 38 |
| 30 | 536 MiB, 223 | 53 MiB, 19 and 273 | 58 MiB, 73 | 89 MiB, 38 |

## Runs before the final commit

Other jobs saturated their cores, so the long ones completed under half as many requests as earlier runs. No checked history has a lost write or a wrong byte.

| Run | Commit | Faults | Requests | Result |
| --- | --- | --- | --- | --- |
| `AllFeatures -duration 15m -seed 8105` | `e3924c8` | 572 | 104,780 | **Failed** in its fourth round: see below, and the first bug of the checks |
| `Local -long -seed 8109 -clients 40 -client-pause 300ms` | `c93cd3e` | 1,463 | 209,575 | Passed |
| `AllFeatures -duration 12m -seed 8211` | `9a11d75` | 673 | 112,325 | Passed |
| `Local -duration 5m -seed 8212 -clients 40 -client-pause 300ms` | `78c9312`; `e6590ba` | 313; 298 | 45,659; 37,911 | Passed |
| `Upgrade` from `a4af35a`; `OldData` from four builds | `854a842` | 27 | 32,404 | Passed |
| `Upgrade` from `e6590ba` | `854a842` | 27 | 32,934 | **Failed**: the second bug of the checks |
| `AllFeatures -duration 15m -seed 8105` | `28faa57` | | | Stopped after 9 minutes to test the next commit. Its history was not checked |

In the first, three nodes with about 700 files each lost them within 41 s, and the controller changed nine times in 140 s. Repair kept making copies, but took over the test's 3 minutes.
One track edit also timed out after 45 s: each attempt took 6 to 12 s, and other gateways committed first. Edits have no fairness across gateways.
