# The disk time of a copy

**Problem.** A busy cluster built 2.3 MB/s of read replicas for each disk. [replica-build-rate](replica-build-rate.md) is about the time that the copies get, and this entry about what each one takes.

## The limit

A byte is read once and written once, which takes 10.2 ms for each MB at 196 MB/s. A positioning takes 14.2 ms with its hiccups. Each range of a replica needs 8 of them, or one if another replica has it, and each file about 3 more.
A copy verifies what it receives in memory, so it reads nothing back.

## Where the time went

A patched build logged every disk operation of 12 emulated disks with 700 ladders and no view counts. Each row is one run.
Scaled bytes never reach the limits of 128 kB for a batch and 8 MB for a write, so the rows for real sizes come from builds in which those limits were scaled too. No trial had real sizes.

| Copies | Playback's share | MB in a read | Reading | Writing | Manifests | ms for each MB | MB/s for each disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Whole videos, scaled sizes | 6% | 8.9 | 6.8 | 5.8 | 0.05 | 12.7 | 45.5 |
| The same | 71% | 7.5 | 6.4 | 5.9 | 0.03 | 12.3 | 6.1 |
| Whole videos, real sizes | 83% | 3.2 | 9.8 | 6.3 | 0.05 | 16.2 | 2.0 |
| **The same with longer windows** | 83% | 8.2 | 7.4 | 6.1 | 0.01 | **13.5** | 7.3 |
| The best files first, of 44 MB on average; real sizes | 58% | 3.2 | 9.2 | 6.3 | 0.4 | 15.8 | 22.4 |

Between 0.92 and 1.07 bytes were read for each written one. The emulated disk charges a file's sync as one more positioning; a real file system's journal was not measured.

**Wrong guess: that the data path wastes much.** It was 1.6 times the limit, and is now 1.3 times for large files.
Small files take about 15 reads each, which is 8 for each of their ranges, so they are at their own limit.

## Changes

| Change | Reason | Gain by itself |
| --- | --- | --- |
| A copy's window transfers for 6 positionings, and may take 4 times a viewer's memory | It had the window of a viewer who may leave. A task also waits for idle disks once for each window. | The two rows above. Repairs and drains use the same windows. |
| Small objects are copied from an existing replica | Moves and alternates read them in batches from 8 fragments, even if the replica was in memory. | 1 positioning instead of 8 for each range. With scaled sizes, moves read for 5.8 instead of 8.6 ms for each MB; that run also had more moves at once. |

The cost is the delay of starts: their p99 rose from 0.84 to 1.02 s and their median from 0.175 to 0.185 s, while 3.7 times the bytes were copied. Nobody stalled.
A window whose transfer would exceed 100 ms keeps the limit of 3 positionings, because a start may have to wait for it.

## Bytes that viewers have just read

`b4de4953` kept each block of a viewer's window in the storage node's memory, for two minutes or until other windows needed the space. A copy then got those blocks without a disk operation. `b734edf6` removed it.
Both builds had 150 MB of memory for each viewer, which is over six times the usual amount. One run each:

| | Bytes read for each written one | ms for each MB | Node memory's hits | Playback's share | MB/s for each disk |
| --- | --- | --- | --- | --- | --- |
| **Without** | 1.04 | 15.8 | 12.0% | 58% | 22.4 |
| With | 1.00 | 15.3 | 2.7% | 65% | 19.3 |

With 23 MB for each viewer the cost fell from 19.8 to 19.5 ms, on overloaded cores. The best missing range is seldom one that is being watched, and a viewer reads only pieces of it. The memory is worth more as a cache.

A builder could instead write whatever viewers read. A fluid model gave the most that this could gain: 6 million ladders on 1,800 disks, 100 viewers for each disk, 20% of the disk time for copies, no initial counts, and 6 instead of 13 ms for each MB that a viewer supplies.
It charges nothing for files that hold scattered segments, or for rewriting them later.

| Hours until replicas serve 83% of the reads, which gives 90% of the capacity | Zipf 0.8 | Zipf 0.5 |
| --- | --- | --- |
| The best ranges, read from disks | 36 | 59 |
| Only what viewers read | 39 | 49 |
| The better of the two for each segment | 28 | 43 |

That is at most 27% sooner, for a replica file that grows by single segments and a path from every gateway to the builders. It was not built.
