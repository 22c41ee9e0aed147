# Capacity margins: background work, and the final trials

**Problem.** [The rows with 32 GB and with zones](disk-time-at-the-limit.md) were within 1% of their targets, and refused 1 to 2% of their starts. Flash was 8% short.

## A trace at the limit

A patched build logged every disk operation and every term of admission. This is `capacity-memory` at 207, seed 9501, over 90 s. It passed with 205.8 playing, at a scheduling lag of 21 ms.

| Operations | Each second | Disk time | Blocks in each | Seek time, over that of random order |
| --- | --- | --- | --- | --- |
| Video windows | 262 | 85.2% | 2.7 to 12 | 0.63 |
| The same at a start or seek | 37 | 7.9% | 2.8 to 12 | 0.97 |
| Audio | 38 | 3.6% | 31 | 0.74 |
| Manifests | 25 | 1.4% | | 1.00 |
| **Background:** scrub, cache fills, replicas | 7 | **1.7%** | | 1.00 |

The limit that binds is always the one for a paused server. It is reached at a committed load of 0.98 to 0.99 with memory or zones, where the disks are 98 to 99% busy.
**Wrong guess:** that the refusals were arrival noise beside idle disks. At 241 on zoned disks, they began at a backlog of 1.4 s on every disk.
With flash it is reached at 0.93, because the hits of a paused server would go to the disks: 5.7% of the load instead of 2.7%.

## Options

| Change | Effect by itself | Verdict |
| --- | --- | --- |
| **The scrub pauses above 90% busy,** for at most 6 hours a day | It took about 1.1% of the disk time. Admission reserved about as much again. | Kept. The rate outside the peak rose from 1.8 to 1.85, so a pass still takes under 30 days. |
| **The last 5% of a cache's fill waits** above 90% busy | At 241 on zones, the end of the list was read again in 12 operations a second: 1.0% of the disk time. Refusals fell from 122 and 124 to 94 of 3,314, in single runs. | Kept |
| Admission credits the exits of the next second (cb24608e) | Simulated, two seeds at two loads: -0.2 to 1.5% more viewers. On the cluster, 124 refusals against 122, but at a lag of 76 ms. | Removed: no clear gain, and it takes from the reserve. |
| Sweeps in both directions (LOOK) | Positioning 8.8 instead of 9.2 ms with 4 reads queued, and the same with 16. With 200, the longest latency was 21.7 s instead of 7.7. | Not committed: 0.5% at best, and players time out at 10 s. |
| Nearest read first, with ageing | Simulated with 7 reads queued: 0.61 instead of 0.69 of the random seek time, or 0.65% | Not built |
| Longer audio windows | 0.1%, calculated | Not built |
| Every manifest in memory | At most 1.4% | Not built |

In the trial of the second row, replacements of replicas took 1.9% of the disk time instead. Its cluster had served seven trials, whose views raise the sample's rare videos. So that pair of runs shows no clean gain.

**Flash cannot reach 290 by such steps.** A segment takes 13.4 to 13.9 ms, so 290 needs disks that are 97 to 100% busy, and the reserve for a paused server's hits ends at 93%.

## The prediction for clips

`vodstore plan` saved 60% of the seek time by seek order, and made up for it with a usable disk time of 92%. The traces show 30% in the library and 10% with clips, so that overrated workloads with many operations.
The constants are now 25% and 95%, chosen once from the traces.

| Scenario | Measured | Predicted |
| --- | --- | --- |
| `library`; `memory`; `zones`; `flash` | 178; 203; 236; 269 | 178; 200; 237; 278 |
| `cdn-origin`; `no-history`; `generations`; `full-disks` | 166; 171; 146; 137 | 163; 167; 147; 141 |
| `clips`, with the 45.7% of replicas that the trial had | 150 | 163 |

The scaled files of that trial waste space that real ones would not. With the 55% that the file's fill leaves, the prediction is 184, and no trial has had that much.

## Trials that measured only the machine

| Trial | Result | Cause |
| --- | --- | --- |
| `memory` at 201 for 15 minutes, and `flash` at 285 | 192.9 and 186.7 playing, with lags of 53 and 255 ms | Another cluster's set-up shared their 8 cores. Its lower priority did not help. |
| `flash` at 280; `zones` at 241 | 271.0 and 230.5, with lags of 37 and 120 ms | Other jobs loaded the rest of the machine. |
| Ablations on five clusters, 11 trials | Lags of up to 192 s | Their images took 101 of the 128 GB, and the processes did not fit beside them. |

## Trials of 15 minutes

```sh
sudo test/bench/capacity.py --bench ./vodstore --seed 9502 --duration 15m --cluster-dir /dev/shm/library memory=202 zones=236
```

These ran once, with `e64555e5` and the default settings, on 8 cores. The p99 scheduling lag was at most 10 ms. No other row or seed has a valid trial of that length.

| Scenario | Target | Offered | Playing | Refused | Stalled | Busy | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `memory` | 200 | 202 | **200.4** | 12 of 25,058 | 0 | 0.95 | Passed, with a p99 start of 0.59 s |
| `zones` | 235 | 236 | 234.9 | 957 of 29,417 | 1 | 0.97 | **Failed** |

## Against v0.7.0, and each lever alone

`0548bd14` and `6c644661` ran each row alternately, on seed 9512. A trial measured only 50 s, which shows the disk time but not the lasting limit. Three clusters shared 32 cores, with a lag of at most 3 ms.
Every trial below passed without a refusal. The loads were chosen beforehand near each build's known limit, and no higher one was tried.

| Scenario | Build | Playing | Disk ms for each played segment | Busy |
| --- | --- | --- | --- | --- |
| `library` | v0.7.0 | 117.2, three times | 29.2; 29.0; 28.9 | 0.85 to 0.86 |
| | New | **176.5; 176.6; 176.5** | 21.4; 21.6; 21.7 | 0.95 to 0.96 |
| | New, and gateways ignore all replicas | 92.4 | 42.2 | 0.98 |
| `memory` | v0.7.0 | 127.0, three times | 27.2; 27.0; 26.9 | 0.85 to 0.86 |
| | New | **204.2; 204.2** | 18.8; 18.9 | 0.96 to 0.97 |
| | New, and the controller assigns no memory | 184.4 | 20.9 | 0.96 |
| | New, and gateways ignore alternates | 204.2; 193.3 | 19.0; 19.4 | 0.97; 0.94 |
| `zones` | New, at 236 offered | 231.0; 231.1 | 17.0; 16.8 | 0.97 to 0.98 |

The new build's first `memory` trial exceeded the harness's timeout of 262 s and left no result; the cause is unknown. The ablations were builds with one line patched.

- Replicas halve the disk time, and assigned memory saves 10% of it.
- **Alternates showed no clear gain in 50 s:** 1% of the disk time. Without them the busiest disks were 100% busy instead of 98 to 99%, which only a longer trial could turn into refusals.
- Not repeated: [random placement](alternate-replicas.md#trials), which costs 4%, and [replicas outside the arena](zoned-disks.md#trials), which cost about 6%.

## Real sizes without injection

```sh
sudo test/bench/real_size.py --bench ./vodstore --videos 50 --seed 9504 ./vodstore-v0.7.0=42 ./vodstore=42
```

A cap on operations or bytes binds by one of the two, where a hard disk adds them. So each of 12 nodes got ext4 on a FUSE file that takes 50 ms for a seek, and reads 49 MB/s.
That device counted the figures. The 50 ladders of 2 minutes are equally popular. Both builds were offered an overload, once, for 90 s, with a lag of at most 3 ms.

| Build | Playing | Busy | Seeks; MB; ms for each played segment | Refused | p99 start of the admitted | Stalled viewers; stall ratio |
| --- | --- | --- | --- | --- | --- | --- |
| v0.7.0 | 27.5 | 0.98 | 1.19; 4.05; 142 | 215 of 627 | 2.3 s | 0; 0 |
| `e64555e5` | 34.0 | 0.96 | 0.83; 3.47; 112 | 106 of 627 | 4.0 s | **28 of 929;** 0.08% |

**This does not confirm the ratio of 1.5.** The new build played 1.24 times as many viewers, at 1.27 times less disk time; the emulated library has 1.35 times less. The small catalog favours v0.7.0, whose 5% of replicas served 56% of the objects.
The new build also overloaded these slow disks more: P4 held, but its starts and seeks were late. The cause was not traced, and neither build's smooth capacity was searched.
