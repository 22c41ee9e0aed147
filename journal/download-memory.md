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
