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
