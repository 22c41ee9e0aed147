# Admission

**Problem.** P4 needs a limit on admitted streams, with a reserve for a pause that begins later. But a refused start counts as
late, so every needless refusal lowers the capacity. The limit must hold across many gateways and without a controller.
Runs marked (shared) were made on a heavily loaded 32-core machine, the others on quiet 8-core VMs.

## What to count

| Option | Result |
| --- | --- |
| Server utilization or reads as issued | Not built as the main signal. A crowd that arrives in 60 s and fills 26 s buffers reads 1.43 times its lasting rate, and a saturated server reports 1.0 whether the load is 0.9 or 2. It remains the fallback without a plan. |
| Open streams | Not built: one stream's requests may reach many gateways, departures are silent, and a cached stream costs nothing. |
| Reads counted at their deadlines | Excludes the burst, but **oscillated**. Viewers admitted in one second read together every 4 s, so the average dipped every 4 s, and each dip admitted more viewers of the same phase. After 40 s of overload the estimate swung between 0.90 and 0.99; the recovery check failed in both runs (shared). In simulation a surge overshot to 1.03-1.08 after the worst pause. |
| **Reads counted for as long as they play** (chosen) | No ripple. The same surges reach 0.99-1.01. |

Four corrections came from runs on other fleets:

- **Deadlines were clamped to 60 s**, so a 96 s buffer's reads all played at once and the estimate reached 2.2 (shared).
  Admission gets the unclamped time.
- **Coalescing grows with the backlog.** On 12 servers, requests shared reads that had waited for seconds, which looked like
  spare capacity: 264 viewers, a mean latency of 3 to 4 s, buffers shrinking by 0.046 s/s (shared). Counting a request that joins
  a read older than 0.5 s as load gave 234 viewers and 0.5 to 2 s.
- **Report intervals jitter.** Weighting each report by its interval gave spikes of 0.96 at a load of 0.92 and 13 refusals in 175
  starts (shared). The planner now averages each gateway's latest value: no refusals at 0.926.
- **A lost gateway takes its counts with it.** In simulation admission then overshot to 1.27. A floor at the earlier total did
  not help, because new starts hid below it. For 60 s after a loss the read rate is used instead: under 1.05.

## Many gateways

A fixed share of the headroom refuses by chance when a gateway sees about one start per plan. A share plus one viewer
overshoots by the number of gateways. So the plan carries the attempted starts of all gateways, and each admits the fraction
that fills the headroom by the next plan; the share only limits surges that the plan has not seen. In simulation, 1 and 64
gateways both admit to a load of 0.955 in a surge, and neither refuses at 0.88.

## The reserve

The reserve is computed, not a constant: the load is balanced again without the paused servers. On 12 unequal servers it leaves
0.77 of the roofline, on 24 equal ones 0.955.

A pause may overload the fleet slightly, because buffers absorb the excess until enough viewers have finished. The first rule
assumed the worst case, that all viewers had just started, and a buffer of 6 s: 1% for 10-minute videos. With it `unequal` refused 42
of 261 starts at a load of 0.94, though it carries 0.98 without admission. Gateways now report the viewers' buffers and
remaining times. In a steady state, that allows up to 6%. After a surge into 2-hour films it allows 0.15%.

Uploads are guaranteed 10% of a busy disk, which admission must subtract. Doing so for each server was wrong: the 12 servers of
the current upload had no headroom, and `mixed` refused 14 of 438 starts at 0.89. It is subtracted for the fleet.

## A limit that is not a disk

With the machine's CPUs oversubscribed 13 times, reads waited in the gateways and not in the disk queues. Stalled viewers read
less, so admission saw headroom and the stall ratio reached 0.9%. A gateway now also refuses while 3% of its reads are late.

## Four servers die on a small fleet

At load 0.67, killing the hottest video's 4 fastest servers removes a quarter of 16 or 24 servers' capacity, and videos with 8
fragments left have no choice of server. The best schedule then needs 0.96 to 1.01, so the refusals were not an error of the
estimate: without admission, buffers shrank by 0.06 s/s on 24 servers. But buffers can bridge about a minute of that. During an
outage the load may now exceed the limit by the tolerable excess until its 30 s average has caught up. Refusals in the 40 s after
the fault, with no stall in any run (shared):

| Fleet | Before | After |
| --- | --- | --- |
| 24 unequal servers | 46 of 63 starts | 0, 0, and 25 in the first 30 s of a third run |
| 16 equal servers | 0, 9 | 0, 12 |

It needs two servers down. The runs without refusals still lost buffer (0.026 to 0.067 s/s), which led to
[relief copies](outage-relief.md).

## Short buffers

Under overload, players with 8 s buffers ended runs drained. Such a player asks with 4 s left, so "drained" is a latency of 1.3 s.

A trace of the planner's limits showed the cause. The limit was the same for all players, and with the allowance for brief peaks
it kept the committed load at 0.995 to 1.0. The queues then grew until the gateways' check of a 1 s backlog refused starts, which
held the mean latency at 1.3 to 1.5 s. For a 26 s buffer that is harmless. I had suspected the allowance for a pause, but the
latency was 0.8 to 1.0 s after the pause began, and rose only later.

The limit now leaves an idle fraction of (residual service time) / (40% of the buffer), at which the mean wait in an M/G/1 queue equals
that part of the buffer: 0.5% for 26 s and 3% for 4 s, with 1% × 400 ms hiccups. Overload, with the fastest server paused:

| Fleet, catalog | Drained viewers before | After | Efficiency before | After |
| --- | --- | --- | --- | --- |
| 24 servers of 8-32 ms, no CMCD | 48 of 648, 25 of 632 | 0, 0 | 0.901, 0.912 | 0.901, 0.891 |
| 12 of 5-20 ms | 34 of 430, 50 of 424 | 0, 0 | 0.816, 0.815 | 0.790, 0.811 |
| 24 of 20-60 ms, 1-hour films | 29 of 275 | 0, 0 | 0.861 | 0.847, 0.863 |
| 16 of 40-100 ms, no CMCD | 6 of 133 | 0, 0 | 0.897 | 0.858, 0.873 |

The seeds are 1 and 2 before (2 alone for single runs), and 1 and 3 after. The stall ratio was at most 0.006% in every run.

Applying the whole margin to the reserve for a pause as well refused 19 of 83 starts at an efficiency of 0.90 on 24 servers. The
margin is needed only once the pause lasts, so it shrinks there as far as viewers leave soon: 11 refusals at 0.931 and 0.923.

One viewer stalled repeatedly in every run of seed 2, for another reason: [deadline-inference.md](deadline-inference.md).

## Is the reserve too large on 24 and 32 servers?

No. On 24 servers of 8-32 ms the fastest has 7.5% of the capacity, and the limit after its pause is 1.034, so starts are admitted up
to a load of 0.956. In a pause that began at the limit, the survivors were at 1.03 and needed about 25 s to get below 1.0. `unequal` on 24 and
32 servers passed at 0.913, 0.919 and 0.924 without a refusal. The reserve is larger only where P4 needs it: after a surge
into long films, when nobody will leave, and for short buffers.

## Failed reads

A request that failed and was repeated counted twice, at the time when it played. In `mixed` at 0.88, three runs had 412 to 586 timeouts at
their start on a busy machine, and 26 or 27 refusals 90 s later. Recognizing the retry does not work, since it often goes to another gateway. So a failed read
now removes its own entry from the timing wheel. It still counts as a read, which it was for the disks.

To reproduce it, 14 of 24 servers were paused for 12 s under players with 96 s buffers. At load 0.84, seeds 1 to 3 had 3, 2 and 0 refusals 90 s later before the
change, and none after (old and new side by side on one VM each). A first attempt at load 0.75, with a longer pause, showed no difference: the planner limits the playback rate to
1.15 times the read rate, so the error matters only within 15% of the limit.

## Known limits

- The benchmark's initial viewers begin with full buffers that no gateway delivered, so admission sees them only after 26 s.
  Figures that involve admission need a warm-up of 30 s.
- A start is debited before its first segment is requested. A client that opens streams much faster than the video's servers
  could serve them is refused for a few seconds, even if it plays none.

## Results

Needless refusals, as the limit changed (`unequal`, 35 s of warm-up, about 250 starts):

| Limit | Seed 113 | Seed 116 |
| --- | --- | --- |
| Reserve for viewers that have all just started | 42 refused at efficiency 0.934 | |
| Reserve from the measured buffers and remaining times | 17 refused at 0.960 | 10 refused at 0.953 |
| And 2.5% more for brief peaks (chosen) | none at 0.973 | none at 0.963 |

After the last changes both seeds delivered 0.968, with 2 refusals and none (shared).
`very-unequal` (seed 113) went from 2 refusals at 0.895 to none at 0.944, and `mixed` (seed 116) from 14 at 0.886 to none at 0.897.

Overload, with the fastest server paused once admission is at its limit:

| Fleet, catalog, players | Offered load | Efficiency in the pause | Stall ratio |
| --- | --- | --- | --- |
| `overload`: 48 servers, 5 minutes of pause, seeds 1 and 2 | 2 | 0.932, 0.929 | 0, 0 |
| `overload-short`, seeds 1 and 3 | 2 | 0.939, 0.955 | 0, 0 |
| 24 servers of 4 channels and 60 to 100 ms, 2-hour films | 50 | 0.937 | 0 |
| 16 servers, 32 s clips, 6 gateways, seeds 1 and 2 | 2 | 0.842, 0.865 | 0, 0 |
| 24 servers, 96 s buffers, separate audio, no CMCD | 4 | 0.967 | 0 |
| 24 servers, 8 s buffers, no CMCD | 4 | 0.930 | 0.0003% |
| 24 servers, both controllers killed | 4 | 0.867 | 0 |
| 12 servers of 2 channels and 20 to 80 ms, 16 gateways | 3.2 | 0.803 | 0 |
| `test/overload`: 16 servers, 12 s buffers (shared) | 5 | 0.790 | 0 |
| the same without admission (shared) | 5 | 0.591 | **63%** |

In the first two rows no start was refused from 30 s after the load fell. The 12-server run failed the benchmark's check of buffer
loss (0.024 s/s against 0.02): the pause uses buffer by design.
