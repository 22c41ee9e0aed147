# Repairing the admission forecast

**Problem.** `a4af35a` erred in both directions. On 13 hard disks it admitted viewers who stalled for 2 to 17% of the time, from the seventh
minute on. On a fleet at 44% load it refused 3,000 starts of a cached crowd. It saw neither rate-limited disks nor saturated gateways.
A closed loop on deadline slack had been prototyped, and broke P4 in 12 of 200 simulated cases: buffers delay that signal by minutes. So the
[forecast](admission.md) stayed. Figures are from single runs on emulated disks, and (sim) marks the simulator.
[docs/benchmarks.md](figures-v0.7.0.md#admission) has the final ones.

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

## The rules after v0.7.0

### One admission

The figures are rounded from a simulation of `scenarios/overload-hard-disk.yaml`. In the last minute, 2,000 viewers have begun films on 13 hard disks.
The disks are 30% busy, and another viewer arrives. Load is disk time per second, so a load of 1 keeps one disk busy.

1. **Measure the present load: 2.5.** Gateways count each read's operations and bytes while its segments *play*, so filling a buffer is no load.
   The controller scales these counts to the disks' measured busy time, which adds hedges, manifests and the error of the disk model.
2. **Forecast the steady state: 8.** The viewers are all near the beginnings of their films, so three quarters of their requests share a read. Seeks will spread them out.
   Each then needs a read-ahead window of its own. The windows take the memory that is now cache, and shrink when none is left.
3. **Find the limit: 9.6.** One server may pause, which leaves 12 disks. They may be 97% busy for good. Another 3% is allowed, because the viewers'
   buffers would cover that excess until enough films end. Of that load of 12, the reserve takes 20%.
4. **Publish the headroom: 9.6 − 8 = 1.6.** One viewer costs 8 / 2,000 = 0.004. Each server has a headroom too, and so has each popular video.
5. **Decide.** The gateway checks the cost against its share of the cluster's headroom, against that of the video's 12 servers, and against its own limit. All fit, so the stream starts.

Each new viewer shortens all windows, so the headroom is gone while the disks are still half idle. A start then waits up to 1 s
for the next plan, and gets 503 with `Retry-After`. The disks then become busier as the viewers disperse, and nobody stalls.

### What the forecast covers

| Factor | Rule |
| --- | --- |
| A pause | Servers are taken as paused, the fastest first, as long as no active video has two of its 12 servers paused or down. Their caches are lost, and reads of their read replicas take 1.8 times the disk time. |
| Viewers who finish | A load above the limit may drain 40% of the viewers' buffers before enough of them leave or reach their videos' ends. Early exits count at their present rate for another 30 s, and what they leave unplayed needs no further read. This allows no excess for long films that have just begun, about 35% for mixed videos, and at most 40%. |
| Hit ratios | Viewers spread evenly over each video, and the caches keep what LRU would. |
| A crowd | It counts as spread over its video even while nobody seeks, because it may begin to. A crowd beyond the disks' capacity is therefore admitted only if the caches can hold its whole video. Otherwise starts are refused beside idle disks. |
| Paused viewers | A viewer has left if a connection that carried only its stream closes before its next request is due. Otherwise, as behind a proxy, it may have paused. If such streams fall silent at over twice the usual rate, they keep the capacity that they used for 5 minutes. Up to three quarters of the reserve count toward it, as far as their buffers would outlast the reading of their windows. |
| A CDN | A video whose starts cause no requests is admitted even without headroom. |

### What overrides the forecast

| Signal | Effect |
| --- | --- |
| Disk queues | The limit falls as the queued work nears 2.5 s, and each start is charged for its first reads. Above 6 s on most of a video's servers, a gateway refuses without waiting for a plan. |
| A rate limit, as on cloud volumes | A disk that is slow under a backlog and fast after idle time counts at its backlog's throughput, for 10 minutes after each backlog. |
| A gateway near its limit on open files | It refuses starts while over 80% of the limit is in use. |
| A saturated gateway | If work or network events wait for its processors or memory for several seconds, the gateway admits up to 92% of its throughput. That limit then doubles within 2 minutes. |
| Late segments | A gateway refuses while 1% of its requests are late. |
| Stuck disks | A server on whose disks no operation has ended for 2 s, although reads wait, counts as paused. |
| A server that only the controller misses | It stays in the plan with the load that the gateways see, unless one of them suspects it. |
| No controller | For 30 s, gateways replace the viewers who leave and spend the last plan's headroom. They also admit by the servers' own reports. |

### After an outage

When all viewers return at once, each needs a new window, and the last one stalls until the disks have read them all. Once more of a gateway's viewers are stalled than playing,
it therefore refuses starts, limits new windows to 9 segments, and raises that limit by one every 12 s after the stalls.

### The reserve

The controller's `--admission-reserve` (0.2) is the part of the limit that admission leaves free. A reserve `r` covers a lasting rise of every viewer's cost by the factor
`1 / (1 - r)`, so **the default covers 1.25**. In the trials that sufficed for five times the seeks, for six times the rendition switches, and for a pause
that moves to another server every 3 to 15 s, each by itself. It costs 17% of the viewers of the library benchmark. Uploads, downloads and repair can use the reserve.

The reserve falls to as little as a quarter as far as players are proven to shed bitrate. It rises up to 0.26 in a small fleet with long windows of fragments,
which a moving pause makes other disks read again.

No useful reserve covers every behavior. A viewer whom a CDN serves costs no disk time, so without the CDN its cost rises by an unbounded factor. A viewer who seeks
after each segment needs disk operations for each one, instead of for every 16th.
