# Giving new servers their load

**Problem.** Five minutes after 16 servers had joined 16 busy ones, they had about 60% of the load that the old disks' spare time could have moved ([slow-recovery](slow-recovery.md)).
A cluster whose replicas serve most reads had never been tried. Its new servers got almost nothing.

## The measure

The earlier figure was the new disks' utilization. It omits what the new servers' empty memory serves, which was up to 40% of their bytes. The measure is now their share of the bytes that storage nodes send to viewers, in the last minute.

The bound takes all of the old disks' time below a utilization of 0.97 in the same run, up to the middle of that minute. It spends 4 s on each fragment, of the videos that are truly the most popular, and ignores that a viewer finishes its window first.
Relief leaves more spare time, so a better run also has a higher bound.

## Where the time went

A patched build logged each disk operation and each copy. These are shares of the old disks' time while the copies ran:

| At `bf122835` | Playback | Moves of watched fragments | Other copies | What the others were |
| --- | --- | --- | --- | --- |
| `outage-fleet-doubles.yaml` | 0.75 to 0.94 | 0.01 to 0.10 | 0.03 to 0.12 | Rebalancing of random fragments, and replicas of any video |
| 12 library disks with replicas for 97% of the reads | 0.73 to 0.88 | Up to 0.07, of fragments that nobody read | 0.05 to 0.12 | Rebalancing. Replicas stopped moving after two minutes. |

The disks were never idle. The wrong copies had their time.

## Changes

| Change | Reason |
| --- | --- |
| A check of a suspect copy no longer makes a repair of a queued rebalancing move | [This bug](bugs/rebalancing_counts_as_repair.md) stopped the replicas, and blocked the most watched videos. |
| Moves to a server with under half the utilization may exceed the budget of 10% | As many run as the busy disks have spare time for, at 40% of a disk each and one for each source. None does beside repairs or long queues. |
| Rebalancing yields to those moves | It spends the same time on videos that nobody watches. |
| A video's rate counts only for its bytes without a replica | The planner had moved the fragments of the most watched videos, which are the first to get replicas. |
| A disk supplies four moves of replicas at once while they take under 30 s | A short move mostly waits for its manifest and its first idle moment. Repairs preempt them. |

## Results

The changes were not measured one by one.

`outage-fleet-doubles.yaml` ran on seeds 5, 6 and 7, with both builds side by side. Nobody stalled.

| | `5eee59be` | `0c845bb0` |
| --- | --- | --- |
| Playback's utilization of the new disks | 0.098, 0.108, 0.065 | 0.147, 0.148, 0.146 |
| That over the earlier bound of 0.22 | 45, 49, 30% | **67% each**; the target is 80% |
| The new servers' share of the bytes | 0.201, 0.207, 0.143 | 0.225, 0.192, 0.202 |
| That over the run's own bound | 84, 87, 64% | **80, 78, 92%** |
| Refusals | 0, 66, 116 | 7, 53, 44 |
| Viewers in the last minute | 556, 551, 499 | 553, 557, 546 |

At `5d210c10`, seeds 3 and 4 gave 83 and 85% of their own bounds, and `bf122835` gave 73% on seed 3.

**The gain in this scenario is small, and by the share of the bytes it is within the noise.** The earlier measure had understated the old code. It shows a gain because more videos move than the new servers' memory holds, which is an inference.
The old disks have no idle time left: in seed 4, playback took 70 to 91%, these moves 3 to 14% and other copies 2 to 8%. What remains is the choice of the videos by their present viewers, a move's 12 marker syncs, and the windows that still end on the old disks.

The library fleet had 12 disks, 700 ladders with loaded counts, and replicas for half of the stored bytes. It had 1,500 viewers when 12 more disks joined. One run each, in the last 30 s of five minutes:

| Arrivals rise | Build | Viewers | Old disks' playback | New disks' playback | New servers' bytes | Refusals in the run | Longest request |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 times | Without the fix of the bug, and with one move for each disk | 2,502 | 0.91 | 0.04 | | 0 | 6 s |
| | **All changes** | 2,502 | **0.76** | **0.18** | | 0 | 6 s |
| 3 times | `bf122835` | 2,681 | 0.88 | 0.09 | 13% | 1,719 | 24 s |
| | **All changes** | 2,537 | 0.85 | 0.05 | 19% | 1,746 | 6 s |

**Saturated old disks still give their load away slowly.** With three times the arrivals, playback took 94 to 97% of them for over three minutes, and the replicas moved in the remaining 2 to 5%.
`bf122835` then had 6% more viewers, because its moves of fragments took 9% of the disks from playback. It paid with 300 failed requests and a stall.

## What failed

The first two rows used the earlier measure, which was 0.11 to 0.12 without them.

| Attempt | Result |
| --- | --- |
| Further moves in the background class (`4b2170e7`, removed by `38de031f`) | 0.05 to 0.08. A video has one move at a time, so a starved move blocked the best videos, and the budget went to poor ones. |
| A token bucket of the spare time | 0.15 in one run, but its debt from saturated seconds left half of the later spare time unused. Counting running moves needs no state. |
| Always four moves of replicas for each disk | Beside the moves of fragments they shared 3% of the disks, and dozens timed out. |

Admission lends no time to moves, as it does to a first fill. That is the likely remedy for saturated disks, and it was not tried.
