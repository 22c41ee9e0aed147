# Getting the most valuable replicas first

**Problem.** A cluster that was busy all day made one replica at a time for 128 disks, in the order of its last pass. Without loaded counts that order was arbitrary, and a video was promoted only at 16 views.
After an expansion, 6 moves ran at a time in the whole fleet, in the order of the scan, within 1% of the disk time, and not at all while fragments were being rebalanced.
At 40 million videos, passes were 11 hours apart, and a new leader did nothing for 20 minutes.

| Change | Reason |
| --- | --- |
| One order, by views, for uploads, rising videos and a pass's tasks | The urgent queue was first in, first out, so an import kept popular videos waiting, and a full queue dropped them. |
| While the space is being filled, the first view queues a video | Under Zipf, the videos that are being watched are a sample by popularity. |
| Such tasks run on busy disks, one for every 8 | The disk queue already gives playback precedence. The old limit left the idle 15% unused. |
| Moves are collected during the scan, and planned densest first | With replicas in the free space, the mean replica is cold, so "denser than the mean" selected almost at random. |
| Moves to a node with under half its share need no allowance, and other tasks wait for them | Each move lowers a potential function, so they cannot cycle. |
| The ranking is published after its sample, and the queue is refilled after each shard | A new leader acts after one or two shards of 16. It takes the bytes in use from the nodes' reports. |
| A pass begins at most 30 minutes after the last | That is half a core at 40 million videos. |

**Partitioning the pass among controllers was not built.** Its results are sums over all shards, and nothing urgent waits for it any more. Saving the ranking for the next leader would gain another two minutes, for a new stored format.

## Cost of a pass

`SyntheticPass` with 200,000 videos and `-replica-fraction 0.55`, once, on saturated cores: 6.2 replicas and 111 bytes in a record, against 5.0 and 98 without alternates.
The comparing scan took 40 µs a video, which makes about 30 minutes at 40 million.

## What failed

A first fill stopped at 98.8%. The ranking shifts as videos get their runs, and from 97% of the budget every copy counts as a replacement, so the corrections spent the allowance.
Loaded counts granted only the cost of the replicas that existed, which was none. A fill now earns half its own cost.

