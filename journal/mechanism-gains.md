# What each mechanism gains

**Problem.** `full` has nine mechanisms, and the stall-bound optimizer is only three of them. Which ones earn their complexity?

Commit `e7a5e36`, seeds 121 to 123, `vodstore bench scenarios/unequal.yaml --warmup 15s --policy P --load L`, 11 or 12 trials at
once on an otherwise idle 32-core VM. Each variant ran at one load, not through a capacity search, so these are comparisons at
a point. Figures are listed by seed; bold failed its trial. "Optimizer" is prices, placement and moves. Without prices, reads are
proportional to the measured rates.

## Added alone

| Policy | Load | p99 startup, s | Reading |
| --- | --- | --- | --- |
| `uniform` | 0.52 | **2.16 4.80 5.40** | the slowest server saturates |
| rate-proportional reads | 0.66 | **2.39 3.93 2.34** | |
| + prices | 0.66 | 1.74 1.56 1.54 | all of the optimizer's gain |
| + placement | 0.66 | **7.28 never 7.21** | harmful alone: fast servers get more videos *and* a larger share of each |
| + prices and placement | 0.66 | 1.72 1.50 1.62 | nothing over prices |
| `model` (+ moves) | 0.66 | 1.50 1.28 1.54 | within the noise |
| `model` | 0.72 | 1.54 1.81 1.69 | its highest passing load |
| `model` | 0.84 | **2.61 2.92 3.10** | the reference for the next four rows |
| `model,extra-copies` | 0.84 | **2.61 2.72 2.37** | nothing |
| `model,hedging` | 0.84 | **2.32 2.21** 1.88 | 0.7 s; the budget covers few reads |
| `model,feedback` | 0.84 | 0.85 0.86 1.28 | queues stay short |
| `model,deadlines` | 0.84 | 0.77 0.65 0.66 | queues stay long, but starts pass them |

## Removed alone, at load 0.96

Admission is off in all rows, so that refusals don't hide the differences.

| Removed | Efficiency | p99 startup, s | Segments slower than 2 s | Loss |
| --- | --- | --- | --- | --- |
| nothing | .944 .965 .964 | 0.33 0.25 0.30 | 0, 0, 0 | |
| prices | .943 .969 .968 | 0.25 0.25 0.25 | 0, 0, 0 | nothing |
| placement | .946 .955 .967 | 0.25 0.18 0.32 | 0.06%, 20%, 4% | deeper queues |
| moves | .941 .962 **.950** | 0.26 0.24 0.24 | 0, 0, 40% | one seed |
| optimizer | .942 .963 .960 | 0.20 0.29 0.21 | 0.1%, 10%, 0.02% | deeper queues; all pass |
| extra copies | .942 .968 .970 | 0.24 0.32 0.19 | 0, 0.1%, 0 | nothing |
| optimizer and extra copies | .948 .966 **.947** | 0.27 0.24 0.21 | 0, 0.1%, 2% | one seed |
| feedback | .936 .954 .961 | 0.27 0.25 0.29 | 20%, 50%, 60% | 0.01 of throughput, much deeper queues |
| deadlines | .944 .966 .969 | 1.21 1.21 1.36 | 0, 0, 0 | starts 4 times slower |
| hedging | .941 .968 .976 | 0.71 0.74 0.78 | 0.01%, 0.3%, 0.3% | starts 2.5 times slower |

## Removed alone from `full`, in `premiere.yaml` at load 0.87

| Removed | Efficiency at the peak | Refusals | p99 startup, s |
| --- | --- | --- | --- |
| nothing (load 0.92) | .925 .915 .954 | 0 | 0.19 0.16 0.19 |
| extra copies | **.459 .422 .439** | 443 465 481 | never |
| optimizer | .876 .862 .889 | 0 | 0.17 0.20 0.19 |
| feedback | .876 .863 .890 | 0 | 0.18 0.18 0.21 |
| pause detection | .874 .857 .890 | 0 | 0.19 0.19 0.18 |

## Where the optimizer matters

Two regimes were tried later (commits `6dde68a` and after; three seeds unless one figure is given).

`two-class.yaml` has 8 fast servers with 70% of the capacity, and 40 slow ones. At load 0.88:

| Policy | Efficiency | Stall ratio |
| --- | --- | --- |
| `full` | .868 .885 .891 | 0 |
| without prices | .867 | 0 |
| without placement (moves remain) | **.491** | 21% |
| without the optimizer | **.424 .418 .434** | 25-27% |
| `least-loaded` | **.431** | 29% |

A random placement puts 2 of a video's 12 fragments on fast servers, so no read scheduler can use them for more than a quarter of the
reads. Placement doubles the delivered rate there. Moves would get there too, but not within a trial.

With 24 gateways on 24 servers of 10-60 ms, feedback is as stale as it gets: a gateway hears from a server about once a second. At load
0.95 without admission, prices still gain nothing: .930 .890 **.958** with them and .931 .889 **.967** without, with mean latencies of
0.8, 0.7, 3.1 s and 0.9, 0.4, 2.7 s (a busy machine). They remain as the policy `model`, and as the source of the bounds.

## Later mechanisms, each by itself

| Mechanism | Without | With | Details |
| --- | --- | --- | --- |
| Queueing margin for short buffers | 4 to 12% of the viewers drained, in 6 of 7 overload runs | none in 8 runs, for 0 to 0.04 of efficiency | [admission.md](admission.md) |
| Relief copies, 4 of 24 very unequal servers dead | 12 refusals and 180 drained viewers in two runs | none and 9 | [outage-relief.md](outage-relief.md) |
| One fragment first, and fewer repair tasks | 1 to 4 fragments repaired in 95 s | 0 to 5: no measurable gain | [outage-relief.md](outage-relief.md) |
| Copies sized by the read rate | an appearing audience waits 26 s for most copies | they start at once | [extra-copies.md](extra-copies.md) |

## Conclusions

- The optimizer's probabilities are worth 1.5 times `uniform` by themselves (0.72 against at most 0.48). Once feedback and
  deadline queues are on, removing the whole optimizer costs nothing measurable on this fleet, whose speeds differ by 2.7
  times with hiccups. The simulation predicted that. I expected it to matter in `very-unequal.yaml` (speeds 6.5 times apart,
  Zipf 1.1), and it did not: at load 0.93 without admission, seeds 131 to 133 passed with it (0.956, 0.944, 0.941) and without
  it (0.949, 0.963, 0.981), on commit `0f1ef9e` and a shared machine. It takes a fleet like `two-class.yaml`
  for its placement to matter, and no regime was found in which its prices do.
- Extra copies are the only mechanism that the premiere needs, and they double its capacity. In steady Zipf traffic they gain nothing.
- Deadlines and hedging buy start latency, not throughput. Feedback and deadlines each hide the other's absence.
- Pause detection gains nothing for one paused server: feedback already steers away from a server whose reads are outstanding.
- Admission gains nothing below capacity and can only cost there. On commit `1a0e47e`, `full,no-admission` passed load 1.0
  (efficiency 0.982) while `full` refused starts at 0.85 in `very-unequal.yaml` and `mixed.yaml`. Its gain is under overload:
  without it load 1.04 lost 0.069 s of buffer a second, which is a stall for everybody after 6 minutes.

Wrong guess: that placement would help by itself. It needs the prices that it was designed with.
