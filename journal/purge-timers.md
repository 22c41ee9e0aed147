# When a purge event is due

New events now come from the [change log](change-log.md). The timers below remain for events that a rebuild recovers and those of v0.7.0; the loop for bulk deletes is gone.

## Problem

A takedown chose its notice's due time before its commit, and a commit can be late by any time. Gateways compensated by repeating events after an outage that they had seen.
They polled the shards in turn, so they missed outages, and a silent shard limited the others to one event in 10 s.

## Options

| Option | Result |
| --- | --- |
| A goroutine for each shard, with the outage heuristic | An earlier prototype. It still misses an outage while a claim waits for a delivery slot. |
| Always post twice | Both events can precede the markers of a failed delete. |
| **The first claim publishes the write, and then starts the timer** | Chosen. The time is read after both, so no outage needs detecting. |

A new notice has the due time zero, which v0.7.0 already treats as a recovered notice whose timer has not started. So the format needs no level.

The 8 delivery slots are for each shard. With shared slots that are taken before the claim, 8 silent shards would hold them all; taken after it, claims expire while they wait.

If the markers reach 5 nodes but not the video's range, the takedown is visible, and a gateway that is cut off may still miss it. The event is then posted every 10 s until the timer can start.

## Bulk deletes

The first version started each timer through a claim, and new notices sorted first. In a model-run check of 4,000 deletes, the first event came after 121 s.
A separate loop now starts up to 100 timers in one write, and a claim prefers due events.

| 3,000 deletes in 35 s, one shard, two gateways; one run each, side by side on a loaded machine | First event | Median delay | Maximum |
| --- | --- | --- | --- |
| v0.7.0 | 10.9 s | 32.7 s | 35.3 s |
| Now | 10.9 s | 31.1 s | 34.5 s |

Claims are still serial in each shard, which is the remaining delay.

## Cost

One more catalog write for up to 100 notices. An idle gateway reads each shard three times a second, instead of once in 2 s.
