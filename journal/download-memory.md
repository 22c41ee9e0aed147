# Memory of source downloads

## Problem

Uploads and downloads shared one 256 MiB semaphore, and a download kept its share (4 objects) until its response ended. With 60 clients
that requested a video of 2.5 MB segments and then stopped reading, a 50-byte upload and a 10-byte range both got no answer in 15 s. A
stalled response ends only at its write timeout of a minute, and a slow one never does.

## Options

| Option | Outcome |
| --- | --- |
| Separate semaphores for uploads and downloads | Frees uploads, but about 20 slow downloads still block all others. Kept as one half of the fix. |
| Refuse with 503 when the memory is exhausted | The slow clients would keep the memory, and the fast ones would be refused. Not built. |
| Release the memory whenever a write blocks | Every slow client would read its objects again and again, also on an idle gateway. Not built. |
| Release it after 1 s, only while another download waits | Chosen. A source reader is rebuilt from an offset, so releasing costs only the objects that are read again. |

With the same 60 clients, the upload took 0.02 and 0.03 s, and the range 0.01 and 0.97 s (two runs on a shared machine). The cost of the
repeated reads under sustained contention is not measured.

Read-ahead also ignored the end of a range: 9 bytes cost 16 fragment reads. It now stops at the response's length, and they cost 8.

## Time slices failed; objects now spill

The repeated reads turned out to be the main cost. Twenty slow downloads of a 120 Mbit/s video read 9 times what they delivered, and a 14 kB
download waited 18 s for its turn. Downloads also ran in playback's class with a deadline of 15 s, which outranks every viewer with a longer
buffer: 16 of them gave a stall ratio of 13-17% at the admission limit.

| Option | Outcome |
| --- | --- |
| The background class | Repairs rank up to 2 minutes ahead in it, so a download could wait that long. Not built. |
| The upload class | Its 10% would come out of admitted viewers' reserve, because downloads can start after them. Not built. |
| A class of its own with 2% | Chosen. |
| On losing its turn, drain the assembled bytes to a file | Tracks interleave across objects, so each turn would still read one object again. Not built. |
| Keep each object in memory if some is free, otherwise in a file | Chosen. The source reader now asks for slices and retains nothing. |

Memory that a client can hold is never waited for, and memory that is waited for is held only during a read. The first version deadlocked when
the spool failed, because a download kept such memory while it waited for more; a test with a missing spool directory found it.
Read-ahead now deepens only while the download waits for reads, so a slow client gets none.
