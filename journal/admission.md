# Admission

**Problem.** P4 needs a limit on admitted streams, but a refused start counts as late, so every needless refusal lowers the
capacity. v0.4.0 counted objects per second at the last seconds' miss ratio, against a fixed utilization. With realistic players
it refused at 0.70 of the roofline where 0.90 played smoothly. With a cache it admitted viewers who stalled for 8 to 23% of the
time. Figures marked (sim) are from the [simulator](simulator.md).

## What to count

| Option | Result |
| --- | --- |
| Utilization, or reads as issued | A crowd that fills its buffers reads 1.43 times its lasting rate. In seek order a disk is 100% busy well below its capacity. Used only without a plan. |
| Open streams | Not built: departures are silent, and a cached stream costs nothing. |
| Reads at their deadlines | Oscillated, because viewers admitted together read together. Surges overshot to 1.03-1.08. |
| **Operations and bytes, while their window plays** (chosen) | No ripple, and no burst. It includes what players fetch and never play. |

Gateways report operations and bytes, not seconds: seconds would make a video on slow servers look expensive, and the balance
would then count their slowness twice. The sum is scaled to the disks' busy time over 30 s. That one ratio replaces separate
allowances for hedges, manifests, abandoned reads and seek order.

## The forecast

For a survival curve `s(t)` from the viewers' remaining times, a growth `g(t)` of their miss ratio, and a usable buffer `B`, the
highest tolerable load is the minimum over `t` of `(t + B) / integral(s * g)`. It is 1.00 after a surge into films, 1.15 to 1.20 in
a steady state of mixed videos, and limited to 1.4 for clips. So the reserve for a pause costs nothing in the steady state.

The same excess is allowed without a pause, but only while the queues are short. The estimate of the load is wrong by up to 10%
in either direction, and the backlog is not. On `hard-disk.yaml`, admission first refuses at 157 viewers per disk; with pacing alone
that load passes and 164 fails (sim, 5 minutes).

Measured departure rates are not used. After a surge, the viewers who leave in the first half minute look like a lasting turnover.
By calculation that allows an excess of 12% for films that then nobody leaves. The price is paid by catalogs of long films with short
watch times: in `hard-disk-kill-four.yaml`, 115 viewers per disk pass and 120 are refused, though 130 hardly stall without admission (sim). A real cluster passes 105 and fails 112.

## Hit ratios

The lasting miss ratio assumes that viewers spread evenly over their videos, and applies Che's approximation to the caches' size.
I first wanted to trust a crowd's clustering according to the measured seek rate. But a surge is admitted before any seeks have
been seen, and frequency-based caches lose a moving crowd even without seeks. The price: in `overload-films.yaml` nobody ever
seeks, and the real cluster stays a third busy at the limit.

A CDN's size is unknown, so its hits count as lasting. A video with starts but no requests gets an allowance beyond the headroom.
Without it a refused title could never show that it is cheap. Behind nginx on a full cluster of 16 servers, the first version still refused
115 of 120 starts, though its simulation passed: the backlog of other viewers' filling buffers had closed the allowance. It now follows the
forecast, and 8 were refused (one run). In that run, 600 clients on one stream URL stalled no other viewer, and two uploads of 10 minutes took 38
and 39 s. Emptying nginx then stalled nobody, because the title's 112 viewers were within 24 s of each other. Dispersed viewers were not tried.

## Pacing

Players fetched 1.37 times what they played on `hard-disk.yaml`. Holding buffers at 30 s above 70% load makes that 1.19, which at 136
viewers per disk lowers the busy time from 0.99 to 0.93 on a real cluster. It costs brief stalls for up to 0.1% of the viewers; the
likely cause is a seek to exactly the next segment, without CMCD.

hls.js 1.7.5 counts the delay as transfer time. Against a stand-in server with three rungs, delays of a whole segment drove it to the
lowest rung within 30 s, and delays of half a segment left it on the highest. A ladder's delay is a third, which also leaves the
margin to switch up.

## What each rule is worth

200 random overloads (sim), with one rule removed at a time:

| Removed | Cases with a stall ratio over 1% | Worst |
| --- | --- | --- |
| Nothing | 0 | 0.7% |
| The lasting hit ratio | 14 | 47% |
| Scaling to the busy time | 5 | 6% |
| The reserve for a pause | 3 | 17% |
| A lower limit under a lasting backlog | 3 | 2.8% |
| Counting viewers who wait | 1 | 12% |
| No excess for a video that dominates a server | 1 | 3.2% |
| Also pausing the two most read videos' busiest servers | 0 | 0.7%; **deleted** |
| Ignoring headroom outside a fleet-wide bottleneck | 0 | 0.7%; **deleted** |
| A floor on the cost against the ripple of windows | 0 | 0.7%; **deleted** |
| Refusing while requests are late | 0 | 0.7%; kept for limits that are not disks, which the simulator lacks |
| Refusing at a long backlog | 0 | 0.7%; kept, see the burst below |

## What went wrong

- **An overload hid itself.** Viewers who wait request only what they get, so the load read 1.0, and each dip admitted more.
- **A held start drew its lot twice,** so gateways admitted up to 1.6 times the headroom (calculated).
- **A retry after a timeout looked like a seek,** and got priority in the overload that had caused it.
- **Windows resonated.** After a surge, equal windows ended together and the backlog swung ever wider. Averaging the cost only hid
  that. Varying the window lengths cut the timeouts from 3,536 to 159 (sim).
- **A burst of 900 starts in 3 s** on 16 slow disks fitted the forecast, but its first windows took 16 s, and the stall ratio was 1.2%.
  Charging each start one read against the backlog gave a median start of 1.2 s and 0.07% (real cluster).
- **Separate audio requests for one object counted twice,** which looked like a passing hit ratio of 30%.

## Many gateways

A fixed share of the headroom refuses by chance when a gateway sees about one start per plan. A share plus one viewer
overshoots by the number of gateways. So the plan carries the attempted starts of all gateways, and each admits the fraction
that fills the headroom by the next plan.

A lost gateway takes its counts with it, and admission then overshot to 1.27 (sim). For 90 s the read rate is used instead.
Uploads' guaranteed share is subtracted for the fleet: doing so for each server refused 14 of 438 starts at a load of 0.89.
