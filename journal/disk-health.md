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
