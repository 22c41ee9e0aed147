# Spooling every upload

**Problem.** An upload must survive a storage node that fails or hangs halfway, in bounded memory,
and an MP4 file's index is often at its end.

**Options.**

1. Stream synthetic uploads straight to 12 servers, and let a replacement rebuild its fragment from
   the other 11. It saves one pass through the page cache, but it is a second upload path, it fails
   when 5 servers stop in one upload, and a slow client holds 12 connections and an intent.
2. Spool every body, and encode it again for the replacements only. Chosen: one path for MP4,
   packages, tus and synthetic videos, and any number of servers may fail while 12 remain.

Bodies up to 256 KiB stay in memory. The spool file is unlinked at once, so a crash leaves nothing.
SHA-256 (1.4 GB/s, the slowest pass) runs beside the encoding instead of in the receive loop.

A second pass must produce the same objects as the first, or fragments of different content would be
committed together. The passes' object checksums are compared.

**Storing during the transfer** was added later. Spooling (0.6 s/GB) and sending (1.2 s/GB) ran one
after the other. Now a read of the spool waits for its range, so the one upload path can start early.
It does so only for a body whose first 16 MiB arrive within 1 s, and for 4 uploads at a time, which
answers the objection to option 1. The gain is in [fragment-transport.md](fragment-transport.md).

**Choosing servers.** A suspected server has weight 0 and is tried only when the healthy ones do not
suffice. Giving it a tiny weight in one draw is wrong: the zone rule would force a dead zone's servers
to be tried one after another, 3 s each, before it relaxed the limit of 4.

**Later changes** are in [upload-speed.md](upload-speed.md): the early start needs 4 MiB in 250 ms and allows 8 uploads, and tus uses the same spool.

## Bounds

**Memory** was reserved before parsing, for objects of 3 MiB. Twelve concurrent uploads of a 464 MB MP4 file (120 Mbit/s, 10 s GOPs) took the
gateway of 7cb0049 to 4.5 GB. An upload now reserves for its real objects, sends one large object's blocks before it encodes the next, and starts
again if it cannot grow its reservation without waiting. The same uploads peaked at 0.60 GB, and took 12 s against 14 (one run each, on a loaded machine).

One semaphore let a paused or large upload block all others. There are now three pools: for bodies that are still arriving, which nothing waits
for; for ordinary uploads; and for large ones. Aborting an early start when its client slows down was the alternative. It wastes the written copies,
and with its own pool a paused client only takes an optimization from others. The write timeout starts when the body has ended.

**Space** was reserved by declared size, against a limit that had nothing to do with the disk. So four empty uploads blocked all others, and
one large upload filled the disk for a day. Now a size is only checked against the free space, and an upload that fills the disk is removed.
The limit of 1,000 partial uploads had the same defect, which the first fix missed: empty ones are now evicted at that limit.

**Slow clients' files** share a quota that aborts the oldest response. Refusing to spill instead would move the unbounded use to memory.
