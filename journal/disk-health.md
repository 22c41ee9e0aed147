# The disk as the unit of health

**Problem.** A hung disk blocked its node's inventory, so each scan waited 60 s and found nothing to repair. The node kept
answering polls and counted as healthy. The disk queue noticed a hang only when all channels were stuck, which an idle node
never reaches, and it told only the writers.

| Way to detect a hang | Verdict |
| --- | --- |
| A periodic test write alone | Misses a disk that hangs on some files, and an fsync is 8 to 10 operations of a hard disk |
| Run each call in a goroutine with a timeout | An abandoned read would write into a buffer that has been reused |
| Register each call, and age it with a watchdog | Chosen, with a test write every 30 s for an idle disk. The age counts ticks, so a paused process blames no disk |

The first version gave every call 10 s. An fsync behind the writeback of other files can take longer on a disk that works,
and a hung disk takes no uploads, so calls that write now get the 30 s that writes had before.

**A hung disk is treated like a node that is down.** Omitting its copies from the inventory would have been less code, but
an 11 s stall would then start to rebuild 10 TB. The node reports hashes of the disk's keys from its memory, 8 bytes a copy,
and the controller applies the repair delay, the rule for endangered videos and maintenance to them. Reads are still attempted,
because suspicion must not make a video unreadable. A disk that returns errors is repaired at once, as before.

**Recovery cannot wait for the stuck calls**, which never return after a lazy unmount. A probe repeats the stuck reads, claims
the directory again and lists it. Each probe that hangs holds a thread, so the interval grows to a tenth of the outage. Three
other things were stuck with the old calls and are now renewed: the mutex of the shared directory sync, the queue's channels,
and the scrub's goroutine.

An empty directory is accepted as a new disk. If the directory was a mount point and no longer is, it is refused, since the
node would otherwise fill the root file system between the unmount and the mount.

The tests hang a real process by exchanging its files for a named pipe. That blocks `open` but not `fsync`; stuck writes are
covered only on the in-memory file system.

## After an outage

In a fault run, a flipped bit on a disk that had just hung was not found within 3 minutes. The hung read had entered the service model as a sample of 3 s, the estimator's cap. That is harmless among
30,000 samples, but this node had a handful. The scrub waits 100 times the model's time after each read, so up to 300 s, and its own reads were the only ones that could have corrected the model.
Window sizes, the estimate of the upload backlog, prices and admission read the same model. Repair does not slow down, because its share of the disk is relative.

On a simulated disk with a positioning time of 10 ms and 2 reads a second, a hang of 12 s raised the mean to 509, 126 and 25 ms, after 0, 10 and 100 s of earlier reads (`TestOutageDoesNotChangeTheModel`).

A second effect was found by reading. A backlog that spans a hang shows a low throughput, and the reads after it are fast, which is how a rate limit is recognized. Two hangs made a disk count as 30 times slower, which lasts for 10 minutes.

| Option | Outcome |
| --- | --- |
| Cap the scrub's delay | It leaves the model wrong for everything else. |
| Reset the estimator when the disk returns | It misses paused processes and hangs under 10 s, and forgets the transfer rate. |
| Drop every long sample | A failing disk that stalls every few seconds would look healthy. |
| **Drop a sample that is 1 s late, unless another outage ended in the minute before** | Chosen. The backlog around it is discarded too. |

The scrub also leaves the model's hiccups out of its delay, so repeated hangs do not slow it either. With 1% of 400 ms, its share of a hard disk rises from 1% to at most 1.4%.
