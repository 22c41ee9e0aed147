# Refilling a replaced disk

## Problem

Rebalancing started below a quarter of a node's share. A node that replaces one of 12 disks keeps 92%, so the new disk got only new uploads, and served almost no reads.

## Options

| Option | Outcome |
| --- | --- |
| Raise the node's threshold | Not built. Upload weights vary by more than 8%. And with the other 11 disks 80% full, only 31% of the incoming copies would reach the new one. |
| Write every new copy to the emptiest disk | Not built. One disk would get all of a node's new videos, which are the most watched. |
| Copy files within the node | Not built. It is a second move protocol with its own crash cases, and leaves the repaired bytes on the other nodes. |
| Ordinary moves that name a disk | Chosen. It needs each disk's usage in the poll, and a path in the pull. |

A disk is compared with the others of its node, because only random placement separates them. It starts below 80% of its share of the bytes, if it also lacks 4 standard deviations of
the expected number of copies, and stops at 90%. A threshold of a quarter would have made a new leader abandon a refill, which takes days on a large disk.
In 100 seeded placements of 2,000 copies on 12 disks, no refill started.

## Limits

If the node already holds a fragment of the video, that one moves, which is the only choice among 12 nodes. The controller does not know its disk, so some of these moves change nothing,
and a later scan makes up for them. `TestReplacedDiskIsRefilled` (70 copies, 2 disks, 12 and 14 nodes) requires 44 to 56% of the node's copies on the new disk. A full-size refill was not measured.
