# Seek order within deadline slack

**Problem.** Half of a hard disk's positioning time depends on the distance, and most windows are due in tens of seconds. Deadline
order ignores both facts.

The queue sweeps upward (C-SCAN) over the reads that are due within 5 s of the earliest, unless one is due within 2 s. Two rules were
added to that design:

- Players' buffers range from 30 to 96 s, so a horizon of 5 s includes few reads. If the earliest slack exceeds twice the backlog, the
  sweep includes all of them.
- A read that is due in 90 s still has a player that gives up after 10 s. Reads join the sweep after 2.5 s, and once one has waited
  for 5 s only those run. Serving them by arrival instead would lose the gain just when the disk is overloaded.

`TestSeekOrderSavesSeeksAndDelaysNoUrgentRead` keeps a number of reads of up to 4 MB in the queue, with 10 to 90 s of slack. Random
order takes 10.2 ms to position, of which 5.2 ms do not depend on the order.

| Reads in the queue | Positioning | Longest latency |
| --- | --- | --- |
| 4 | 9.2 ms | 0.3 s |
| 16 | 7.0 ms | 1.0 s |
| 64 | 6.0 ms | 5.1 s |
| 200 | 5.9 ms | 7.7 s |

Urgent reads took under 80 ms at every depth. The two rules were not measured separately. They cannot help an overloaded disk, where
every read becomes urgent.

On real disks the position is the file's first extent, from FIEMAP, in units of 1 GiB. It costs 2 bytes in the index, and is unknown
until a read or the scrub has opened the file. Its gain has not been measured on a real hard disk.
