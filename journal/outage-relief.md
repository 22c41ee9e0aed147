# Four servers die on a small fleet

**Problem.** At 70% of capacity, killing the hottest video's 4 fastest servers passed on 48 servers. On 16 and 24 it gave
refusals or draining buffers, and repair finished 2 of about 600 copies in 155 s.

## What is possible

The survivors must carry the whole load, whatever the scheduler does. Utilization of the survivors at load 0.66:

| Fleet | Capacity lost | Mean utilization | Busiest server under the best schedule |
| --- | --- | --- | --- |
| 24 servers of 5-20 ms | 25% | 0.85-0.91 | 0.86-0.91 (two placements) |
| 24 of 8-32 ms | 25-26% | 0.86-0.94 | 0.92-1.10 |
| 24 of 8-48 ms | 23-31% | 0.86-0.96 | |
| 16 of 5-20 ms | up to 36% | about 1.0 | refusals are the only answer |

The gap between the last two columns is the part that can be fixed. Placement favours fast servers, so about a third of the videos
lose all four, and must read from each of their other eight. A slow server with two or three popular videos is then overloaded.

## Options

| Option | Verdict |
| --- | --- |
| Repair the most watched videos in the expedited class | Not built. A repaired block costs 9 operations, one of them on the saturated server. A direct copy relieves that server as much for 2. |
| Move the fragment | Not built. A repair task holds the version's claim for minutes, and a pause should change nothing for good. |
| **An extra copy of the fragment on the saturated server** (chosen) | One to eleven copies level the fleet. They are removed 30 s after the video's servers are back or repaired. |

A copy costs its source one read a block and saves one for each later viewer, so it pays for itself after the video's length
divided by its viewers: 12 s for the hottest 10-minute video here. Copies that need more than 120 s are not made.

The planner counts a relief copy as existing while it is pending. Otherwise admission refuses for the 10 to 30 s that it takes,
and one refusal fails a window of 100 starts. The reads of the copies are limited to what the buffers absorb.

| 24 servers, 75 s, seeds 1, 2, 3 | Mean latency in the last quarter, s | Buffer loss over the limit | Refusals |
| --- | --- | --- | --- |
| 8-32 ms, before | 2.32, 0.68, 1.30 | seed 1: 0.033 s/s | 0 |
| 8-32 ms, with relief copies | 0.73, 0.99, 0.53; repeated 2.16, 0.92, 0.73 | none | 0 |
| 8-48 ms, before (seeds 1, 2) | 3.70, 4.00 | 0.168, 0.099 s/s; 121 and 59 viewers drained | 6, 6 |
| 8-48 ms, with relief copies | 3.39, 3.53 | 0.068, 0.110 s/s; 0 and 9 drained | 0 |
| 5-20 ms, before (seeds 1-4) and after (3-5) | 0.53-0.80 and 0.72-1.01 | none | 0 |

The placement is not seeded, so pairs differ by it too. The 8-48 ms fleet still fails the check of buffer loss: its survivors are at
0.92 to 0.96, and repay the 5 s that the copies cost only slowly. Where no server is overloaded the copies gain nothing.

On fresh seeds (`ece124b`, 24 servers of 5-20 ms, load 0.67), no start was refused and no viewer stalled. Two of three 45 s trials failed
the check of buffer loss, with 0.022 and 0.053 s/s; three of 150 s passed.

## What went wrong

- **The crowd mechanism made it worse.** The hottest video exceeds a quarter of its 8 remaining servers, and got copies of the
  fragment "with the least capacity": a dead one, decoded from all 8 with 40% of each disk. Only readable fragments are copied now.
- **Too many copies.** With a fixed threshold of 0.88, a fleet at 0.92 got 9 to 11 copies, which levelled it to within 0.02 and cut
  playback by a third for 15 s. A source must now be 0.035 above the mean.
- **No copies for short buffers.** The limit on a source's time excluded every copy for players with 8 s buffers, and a server
  stayed at 1.10 while its viewers stalled. An overloaded server now gets up to 10 s of copying whatever the buffers, but only
  for videos with several servers down: in a single pause, those seconds could break the promise on stalls.

## Repair

The survivors of 24 servers have about 110 spare operations a second, which is one 10-minute fragment every 12 s at best.

- A task rebuilt all four fragments of a video at once, each from its own 8 reads. Now a video without redundancy gets one fragment,
  and queues again behind the others.
- The task limit rose to 80, because the use of spare capacity stayed low. After a minute all those tasks had the same priority, and
  shared the 1 to 4 spare reads a second of the slowest server. The limit is now 4 for each spare channel, about 9 here.

Fragments repaired in 95 s on 24 servers of 5-20 ms: 1, 2, 2 and 4 before; 0, 4 and 5 after, each for a different video. That is
within the noise, and far from the ceiling of 8. Every block needs the video's busiest server, and playback leaves that one 3 to 8%.
Three fresh seeds repaired 14 to 25 in 145 s, most of them between 35 and 60 s and none after 85 s. That exceeds the ceiling, so they
were probably the 4-minute calibration videos. The counts above may include those too.

`fault-repair.yaml` still uses 0.68 of the spare capacity.

## The cost of a step at 1,800 servers

Each listing of the flows compared every active video with every pending relief copy, and each new copy caused a new listing and a new
balance. `BenchmarkStepInOutage` took 3.2-3.5 s of CPU time a step, against a limit of 2 s between plans. It now takes 1.3 s (three
pairs, run at the same time on a loaded machine).

| Change | Gain by itself | Decisions |
| --- | --- | --- |
| Pending proposals by version; a new copy is added to the listed flows | 2.74 to 1.55 s a step, single runs | The same |
| `ComputeProbabilities` without branches on the weights | 510 to 180 ns a call; it was 37% of the step | Bit-identical on a million random inputs |
| `ChooseServers` sorts only what it needs | 370 to 90 µs for each repair target | The same |
| The balance continues for one pass after a copy | 6 passes instead of 24, which were 0.2 cores | Only used above 20,000 flows |
| Counting ranks in place of the balance's insertion sort | None: 52-64 against 57 ms. Removed | |

Continuing the balance on small fleets too made 9 copies instead of 8 in the 24-server test. The optimal loads are unique, but each
video's share of them is not, and the gain of a copy depends on that share.

| `BenchmarkControlPlaneInOutage`, 4 cores | Longest plan gap, s | Cores | Relief copies in 30 s |
| --- | --- | --- | --- |
| Before | 2.5, 3.4, 2.9 | 1.89-1.97 | 35, 18, 21 |
| After, alternating with those | 2.2, 1.7, 2.5 | 1.92-1.96 | 89, 104, 21 |
| Later, with TLS session resumption merged | 1.9, 1.5, 1.8 | 1.85-1.95 | 84, 118, 130 |

The simulated nodes use the other two cores, so the leader's CPU time is near what it can get, and may be higher with more cores.
A profile before the last two changes showed the planner at 0.72 cores, gateway reports at 0.23 and TLS handshakes for pulls at 0.11.
The gain of the last row was not separated from the machine's changing load.

## Not solved

With 16 two-hour films on 24 servers, the busiest survivor needed 1.45, and 131 of 349 viewers stalled (one run). A film's viewers
are 90 s apart, so no copy pays for itself before the buffers are empty. Only a placement that keeps such videos off slow servers,
or a reserve for four failures, would help.

## Removed in v0.6.0

On hard disks the planner made no relief copy at all. These are single runs of `b4c2fe7` with `full,no-replicas`, in which 4 of 24 servers die:

| Catalog | Viewers for each disk | Relief copies | Busiest survivor | p99 start | Result |
| --- | --- | --- | --- | --- | --- |
| 200 films of 90 minutes | 102 | 0 | 0.96 | 0.46 s | Passed |
| 1,000 videos of 10 minutes | 112 | 0 | 0.95 | 0.46 s | Passed |
| The same, built without the mechanism | 112 | | 0.94 | 0.45 s | Passed |
| 1,000 videos of 10 minutes | 139 | 0 | 0.98 | 0.89 s | Passed, with 6 refusals |

On equal disks the survivors stay within 0.05 of their mean, so there is little to level. The mechanism was removed, with its 200 lines and its
share of each step in an outage. What is lost is the gain in the second table, for servers 4 to 6 times apart that charge for each
fragment. `b4c2fe7` still has the code.

Without it, `fault-kill-four.yaml` on 24 servers of 5-20 ms passed on two seeds, for 90 s each (`c2c1d0d`).
