# Windows: several segments in one disk operation

## Problem

A fragment of a 5 Mbit/s segment is 312 kB: 1.6 ms of transfer after 14 ms of positioning and hiccups. With one operation for
each fragment, a hard disk carries under 30 viewers ([hard-disk-workload.md](hard-disk-workload.md)). Consecutive blocks are
adjacent in a fragment file, so one operation can read many. The questions were who holds them, how a gateway finds them,
and how many to read.

## Finding a window

The same 8 nodes must serve all segments of a window, but any gateway may get the next request.

| Option | Result |
| --- | --- |
| Draw the 8 from a hash of the stream and the window's index | Needs fixed window boundaries, and ignores the queues. Not built. |
| Send each stream to one gateway | A second network hop for every byte, and a lost gateway loses its windows. Not built. |
| **Ask the 12 holders** | Chosen. |

A report costs no disk time. It says whether the block is in memory, and gives the backlog of the one disk that has the file.
That replaced three other mechanisms: gateways need not know which disk holds a file, the feedback is not stale, and
caches on the nodes need no directory. A gateway remembers its own windows, so a stream that stays on it asks once in a window.
Measured with a third of the players choosing a gateway for each request: 1.45 reports beside 8 reads for each segment.

Every read names the rest of its window. A node that has restarted, or that replaces a paused one, therefore reads the rest
in one operation, without a special case.

## Length

Simulated, with 48 disks, seek order and two seeds. Each row changes one thing from the third. The allowance is a window's
size on one disk at 5 Mbit/s.

| Rule | Viewers for each disk | MB held for each viewer | p99 start |
| --- | --- | --- | --- |
| 4 MB; urgent reads hedged at once | 118.1 | 10.8 | 0.23 s |
| 4 MB; hedged only when late | 124.0 | 10.8 | 0.37 s |
| Allowance 5 MB by the square root of the bitrate, leave probability 0.025, a longer first window, even division | 131.9 | 16.7 | 0.40 s |
| Without the longer first window (**chosen**) | 132.5 | 14.1 | 0.38 s |
| Without even division | 131.6 | 15.3 | 0.40 s |
| Leave probability 0.01; 0.04 | 131.7; 132.3 | 17.3; 14.6 | 0.39 s |
| Allowance 3.5 MB; 8 MB | 126.8; 133.5 | 11.6; 21.2 | 0.38 s |
| Allowance 8 MB and leave probability 0.01 | 130.8 | 28.0 | 0.54 s |

The optimum is flat, and memory beyond 14 MB gains under 1%. Wrong guess: a player fetches its first 7 segments at once, so
adding them to the first window looked free. Those are also the viewers who leave, and it was removed (b954bf5 has it).

On a ladder, the window of the rendition that a player starts with is mostly wasted. Shortening only that one raised the
simulated capacity from 84 to 89, which no single leave probability did (83.8 at 0.04, 84.8 at 0.08).

A node derives the allowance from its memory and the windows in use, so it reacts to a crowd at once. A slow integrator
corrects the assumption that windows are half consumed. A controller on the memory in use alone would lag by a window's
life, which is a minute.

## Failures on the running cluster

- **Congestion collapse.** At 115 viewers for each disk the first version (b954bf5) stayed 99% busy at 1.11 operations for each
  played segment, although 0.8 suffice. A player gives up after 10 s. Seven nodes had by then served and freed the first
  block, and the eighth lost its position in the queue, so each retry read the window again. Now a node keeps the first
  block until the second is requested, and a request that ends after 4 s leaves its windows queued.
- **The hedge budget grew tenfold**, because memory hits refilled it. It is now refilled by disk operations only.
- **A rendition switch read a window from the start of the video**, because the playlist and the init segment precede the
  first segment. The ladder failed at 70, with 1.74 bytes read for each delivered. Only a start reads on from there now.
- **On an empty cluster the first windows were as long as allowed**, and saturated the disks at 8% load (simulated). The transfer
  is now limited to three positioning times.
- **Viewers who start together end their windows together**, and the backlog resonated (simulated: 3,536 timeouts, and 159 with
  jittered lengths).

## The rules in v0.5.0

1. At a start, a seek or the end of a window, the gateway asks the 12 holders for a **report**, which uses no disk. It says
   whether the block is in memory or on flash, and how long the queue of the file's disk is.
2. The gateway takes the holders that need no disk operation, and selects the others as described below. Any gateway thus
   finds a stream's window, and streams at the same position share one.
3. Each request names the rest of the window, so a node that has restarted, or that replaces another, reads it in one operation.

A window has the length with the least disk time for each requested block, given the disk's fitted model and the measured
chance that a viewer leaves. Its transfer takes at most three positioning times, and half of one for the rendition that an
adaptive player starts with. Memory is divided in proportion to the square root of the bitrate. At 5 Mbit/s with 16 MB for
each viewer, a window has about 16 segments.

Windows are held in `--storage-cache-bytes`. If the gateway's `--cache-bytes` allows longer ones and the stream stays on that
gateway, it holds them instead. A window that has had no request for 6 s, or for longer if players usually pause longer, may be evicted.
- **Windows on a fast disk cost CPU.** A few slow reads after a restart made nodes ask for windows for ten minutes, and a 16 KiB
  segment from the page cache then took 0.30 ms instead of 0.20 (three alternating runs). A node now does not ask while the page cache serves its reads.
- **A long tail of ladders read the manifest for every request.** The gateway's table of open versions evicted by frequency, so once
  full it rejected each single viewer's video: 4.6 bytes were read for each delivered. The first guess, that 12 gateways each read
  the manifest once, was wrong; the nodes' retention of manifests remains from it. The table now evicts by recency.

## Nodes or gateways

Both are built, because the operator's two caps decide where the memory is. With 16 MB for each viewer, in single runs:

| Memory on gateways | Result |
| --- | --- |
| None | 125 viewers for each disk at 0.86 utilization, 0.78 operations for each played segment |
| Half | 125 at 0.90, 0.85 operations |
| All | 100 at 0.72; collapses at 130 |

Nodes are better: a stream that is balanced for each request needs no second hop, and unused bytes stay off the network. A gateway
holds a window only if it can make it longer.

## The rules after v0.7.0

The player has buffered 20 s, which sets the read's deadline. B needs no read if the segment is in its cache, or another request is reading it.

Each home has a **block** of 313 kB of the segment. A read replica may have all of it.

On hard disks, B first asks the holders for a **report**, which needs no disk. It says whether the block is in memory or on flash, and how long the disk's queue is. B selects the replica
or 8 holders, and sends each a request with the deadline and the sizes of the following blocks. Each node queues one disk operation, which reads the blocks of segments 20 to 35
as a window. A remembers these nodes, so segments 21 to 35 need neither reports nor disks.

A hard disk takes about 10 ms to reach a block, and under 2 ms to read it. A node whose operations take over 2 ms therefore reads a **window** of a stream's consecutive blocks in one operation,
and keeps each block in `--storage-cache-bytes` until it is requested. Reports let any gateway find a window, and streams at the same position share one.

A longer window saves positioning time, but wastes more if the viewer seeks or leaves. The gateway chooses the length with the least disk time for each requested block, from the disk's measured speed,
the observed rate of leaving and the node's free memory. It also learns when a ladder's players switch, and ends windows there. At 5 Mbit/s with 16 MB for each viewer, that is about 16 segments.

If a holder pauses, another node reads the rest of the window. Once the first has resumed, the gateway requests each remaining block from all 9, so a further pause causes no disk operation.
