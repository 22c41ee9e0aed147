# Repairing the admission forecast

**Problem.** `a4af35a` erred in both directions. On 13 hard disks it admitted viewers who stalled for 2 to 17% of the time, from the seventh
minute on. On a fleet at 44% load it refused 3,000 starts of a cached crowd. It saw neither rate-limited disks nor saturated gateways.
A closed loop on deadline slack had been prototyped, and broke P4 in 12 of 200 simulated cases: buffers delay that signal by minutes. So the
[forecast](admission.md) stayed. Figures are from single runs on emulated disks, and (sim) marks the simulator.
[docs/benchmarks.md](../docs/benchmarks.md#admission) has the final ones.

## Too many viewers on hard disks

Node memory counted twice: as cache, and as the 70 s windows that a surge shares. Dispersed viewers get 45 s.

| Estimate of the dispersed windows' memory | Result |
| --- | --- |
| Requested bytes times half of the mean window (the prototype) | Right for single files. For ladders the mean window is mostly audio, so a steady state would be forecast to need 1.6 times the operations (calculated). |
| The nodes' measured fill, times the growth of the misses (`c6f19c5`) | No stalls, but unstable: the same 2,900 viewers read 1.1 and then 1.7 times the capacity, because the fill lags. |
| **The nodes' own sizing rule, from the square roots of the block sizes** (chosen) | 1.0 to 1.2 in the same phase (sim). Its one constant, 2.5, is fitted to the steady windows of two scenarios. |

Three further errors showed only afterwards:

- **Unused blocks.** With a rendition switch every 20 s, windows read 1.5 blocks for each requested one, and the forecast allowed at most 1.
  About 1,400 viewers were admitted where 1,150 fit, and the backlog grew to 11 s. Nodes now report that ratio. Applied to all viewers, it put steady
  states 10 to 27% above their own measured load. It now applies only to those whom a surge has added, and less where viewers soon leave.
  Once windows no longer shrank for a cache without hits, two such cases stalled for 1.8 and 2.2% (sim). They had been at the edge before, with 5 s queued. The ratio now counts 1.4 times, the only
  value tried, and four cases stall for at most 0.01%.
- **Discarded buffers.** A surge is admitted before its first seeks, and pacing had hidden their cost. Three of 400 random cases stalled for 2 to 9% (sim).
  A prior of 12.5% for the viewers of the last 30 s fixed two.
- **Private gateway caches** warm up as many times slower as there are gateways. Forecasting that fixed the third case: 11% became 0.04%.

The work of abandoned requests was not reported, and their retries were hits. In an overload the calibration ratio therefore rose to 2.9, and fell only slowly.

## Paused viewers

Holding capacity for every silent stream for two minutes would cost about 40% on `hard-disk.yaml` (calculated). In a steady state, pauses and
resumes cancel. So only a burst of departures is held, for 5 minutes. The count is net of streams that appear without a start, or else a change
of gateways would look like a pause. A mass exit is mistaken for a pause, and costs refusals only if as many others then arrive at a full fleet.
A pause that is spread over more than about half a minute goes unnoticed.

## Crowds

Dispersal is no longer measured: see [viewers_change_behavior](bugs/viewers_change_behavior.md).

| Change | Effect |
| --- | --- |
| A gateway's loss adds at most what it had reported | Letting that decay at once overshot to 1.10 in a test, so it stays whole for 30 s |
| A paused server's cache refills | Before, an eighth of a crowd's reads missed for ever: 0.15 to 0.2 of the fleet for 3,840 viewers who caused none |
| Dispersal is measured | `crowd-gateway-restart.yaml` refused 2,731 of 3,240 starts without it (sim) |

Counting seeks was rejected: any gateway serves a crowd's hits, and one that sees a few requests of a stream takes them for seeks. A histogram
of positions needs no state, and its emptiest parts show the dispersed share.

**Here P4 wins over the crowd.** Trusting the histogram at once refused nobody. But a random case whose viewers seek every 3 minutes had no seek in its first
5 s, got 2.3 times the viewers that fit, and stalled for 14% (sim). Until someone seeks, the two audiences are identical. Waiting for 3,000 s of viewing
costs the crowd 235 refusals in its first 20 s, at 54 starts a second on a fleet with room for 350. At 27 a second it costs 21 (sim).

Two other conflicts remain (sim). `overload-films.yaml` keeps its disks 67% busy, because its 60 audiences are too small to be trusted. And a crowd that
outgrows its cache is refused at 80% of the size that `no-admission` serves: the disks are then fully busy, and only their queues make the viewers share more reads.

## Flash

`library-flash.yaml` stopped at 172 viewers for each disk, 82% busy, with a forecast of 1.7 times the present load. I blamed the cold-cache floor, then the
cost of popular videos' remaining misses, and each fix left it above 1.5. The larger term was Che's approximation, which sees only the present viewers,
while flash follows days of history. With flash at its measured hit ratio, and fewer unused blocks for viewers who soon leave, the forecast is 1.03 and 196 pass.

After an election, a new leader's first step had the reports of a fifth of the gateways, and all disks' busy time. The load read 29% too high on 225 servers, and 1,525
starts were refused. The averages now start again when further gateways report. The first guess was missing placements. The rule that waits for them stayed, but no test shows a gain from it.

## Rate-limited disks

On the emulator, the estimator finds a limit within 2 s of its first backlog, and P4 held with a limit on operations alone. The real fault needed two limits.
Under a limit on bytes, positioning seems free, so windows shrink until the limit on operations applies, and the model oscillates.

| At 40 operations and 30 MiB a second (sim) | Viewers on 14 disks | Stall ratio |
| --- | --- | --- |
| Remember the backlog's throughput | 324 | 2.4% |
| Also the highest fitted positioning time; the remembered model went stale in the next backlog | 313 | 15% |
| **The estimator during a backlog; windows by the highest operation rate seen** | 457 | 0 |

A first detector took backlogs after hiccups for limits, and lowered ordinary servers from 38 to 26 reads a second. It now needs 2 s, a tenth of slow
operations, reads three times faster after idle time, and two such episodes. A limit that has never applied remains invisible: probing would spend the credits.

## Saturated gateways

Processor use does not show what a process could get on a shared machine, so the signal is a standing queue: runnable goroutines plus reads that wait for memory.
On two cores, `overload-gateway.yaml` went from a stall ratio of 13.2% to 0.07%, with 536 instead of 778 viewers. At first every saturation held for
2 minutes, and a few seconds of it in a ramp refused up to 458 starts. The hold now grows with the saturation's duration.

## Pacing

Removed in `43164e1`. Shaka Player counted the delay as transfer time, and a collapsing proxy, which a gateway cannot detect, passed it on to other viewers.
Players now fetch 1.34 instead of 1.19 segments for each played one. `hard-disk.yaml` still passes 140 on three seeds without read replicas; its limit was not searched again.

## Slow downloads

A title with objects of 32 kB downloaded at 64 objects a second from idle disks. Small reads never showed the transfer rate, so windows stayed at 16 blocks.
Assuming five times the best rate seen lets them grow until they do: a second download went from 193 to 819. The first one stayed at 64, because it had decided against
windows before any read showed that the disks were slow. It now decides for each object, and reaches 596.
