# Resumable uploads

## Problem

A film is tens of gigabytes, and a `PUT` that breaks starts again. tus is the protocol that existing clients speak, but it ends when the last
byte arrives, and our acknowledgement must mean 12 durable fragments.

## Options

| Option | Outcome |
| --- | --- |
| tusd with its file store and a pre-finish hook | Rejected after reading its handler. When the hook fails with 503 the file is complete, the next `HEAD` shows offset = length, and a client takes that for success. A repeated `PATCH` is answered without running the hook. |
| Our own tus server | About as much code as the adapter, but the protocol's locking and header rules would be ours to get right. Not built. |
| tusd with a data store that wraps its file store | Chosen. |

The store's `GetUpload` runs under the upload's lock. If the file is complete and has no record, it drops the last byte. That one rule covers a
failed ingest, a cancelled one and a gateway crash, and any tus client repeats the ingest by sending one byte.

tusd also needed an adapter for three things: plain-text errors, an absolute `Location` that is wrong behind a TLS proxy, and network deadlines
of 60 and 120 s that stay armed during a long ingest.

## Mistakes

- The first client trusted a remembered upload URL whose upload was finished. Interrupt the CLI just after the commit, delete the video, run it
  again within an hour, and it reported success with the old record. A call now starts anew unless it sent the last byte itself; the CLI's
  SHA-256 check skips the transfer if the video is still there.
- tusd's file store never fsyncs and takes the file's size for the offset. After a power loss a file can have its size but zeros for content,
  so a resumed upload could have published wrong bytes. This was found by reading, not reproduced on a machine. The store now fsyncs every
  64 MiB and at the end of a request, and resumes from that checkpoint. Discarding partial uploads when the boot ID changes would cost no
  fsync, but loses them in a clean reboot too. The measurements below are from tmpfs, where fsync is free.
- An interrupt did not end `upload ID -` while the pipe was silent: net/http waits for the body's `Read` even after a cancellation. Standard
  input now goes through a pipe that the context closes.

## Measurements

The machine was heavily shared (load average 160 to 1,400 on 32 cores); data in tmpfs; seconds.

| 976 MB MP4 | First series | Second series |
| --- | --- | --- |
| `PUT` by curl | 9.6, 6.5, 7.0 | 5.4, 3.9, 5.9 |
| `PUT` by the Go client, which hashes as it sends | 7.7, 6.1, 5.8 | 5.5, 5.0, 8.3 |
| tus by the CLI, which hashes in a second goroutine | 6.3, 5.4, 4.8 | 5.2, 5.0, 5.0 |

tus costs nothing measurable here. It needs two more round trips, so the CLI uses it only from 64 MiB.

The worst gap was a directory of 1,000 files of 28 kB, which is bound by latency: 12.0 s with 4 concurrent uploads, 6.5 s with 8 and 4.3 s with
16 (one run each). Alternating under heavier load gave 16.5, 15.6 and 12.9 s with 4, against 13.2, 13.2 and 11.0 s with 8. The default is now 8;
16 would reserve twice the spool space for large files.

Left as they are: a CLI call starts in about 40 ms of CPU time, with etcd's package initializers the largest, which is the cost of one binary. The
stream reader fetches one segment at a time and reads this file in 5.4 to 6.6 s against 2 s for a download, still 150 times real time.

## Checked against tus 1.0 and Linux's write errors

All were found by reading the store, tusd's handler and the rules for `fsync`; none was seen on a real disk.

| Mismatch | Fix | Test |
| --- | --- | --- |
| tusd calls `FinishUpload` for a full count even when `WriteChunk` fails, so bytes whose `fsync` had failed were ingested | A failed write counts 0 bytes, and the next request resumes from the checkpoint | `TestFailingSpoolDiskIsUnavailableAndKeepsNoBytes` fails the checkpoint, not the `fsync` |
| The spool of a `PUT` is never synced. After a failed background write Linux may drop the page, and both the hash and the encoder would read what the disk holds | `sync_file_range(WAIT_BEFORE)` before the commit reports the file's errors and writes nothing. gVisor answers `ENOSYS`, which the first version took for a failure | Only the case without an error |
| The info file was not synced. Empty after a power loss, it gave 500 for 24 h, and the CLI kept returning to that upload | It is synced; a truncated one is 404 | `TestInterruptedCreationIsNotFound` |
| A full spool disk gave 500, and a 503 had no `Retry-After` | 503 with `Retry-After` | `TestOffsetIsCompleteOnlyAfterIngest` |
| The size limit and the expiry were enforced but not announced | `Tus-Max-Size`, `Upload-Expires` | `TestLimitsAreAnnounced` |
| A checkpoint's rename was not synced, so an acknowledged offset could go back | The directory is synced | |
| Storage nodes share directory syncs. A commit that waited behind a failed one ran its own, which can succeed without the lost entry | The failure applies to every change made before it returned | `TestFailedDirectorySyncFailsEveryChangeThatItMayHaveLost` |
| The CLI kept a download whose `fsync` had failed, and did not sync its rename | It removes the file; it syncs the directory | |

Checkpoints are now written every 5 s beside the transfer, instead of every 64 MiB in it ([upload-speed.md](upload-speed.md)).

## The space check

Each creation listed the spool directory and read every upload, under one mutex. Finished uploads stay
for an hour, so many small uploads took quadratic time. This was found by reading, and not measured. The
store now keeps upper bounds of the count and the reserved bytes, and scans only when a bound reaches
its limit. An exact table would need an update on every path that ends an upload.

## A full spool

v0.5.0 removed a resumable upload whose write met `ENOSPC`, and once a minute every partial upload of a
full spool, so that one upload could not block all others. But the upload that meets the error need not be
its cause: another client's `PUT` that filled the spool for a second destroyed acknowledged bytes.

| Option | Outcome |
| --- | --- |
| Reserve the declared size | A client blocks the spool with bytes that it never sends. v0.4.0 did this. |
| Only stop removing | Two uploads of 60% of the spool each stop at 50%, and block each other for 24 h. |
| Accept bytes only while the upload's whole remainder fits (chosen) | The last upload that was allowed to write can always finish, as in the banker's algorithm. It costs one `statfs` for each MiB. |

An abandoned upload now holds its bytes until it expires or is terminated, also in a full spool.

## Delayed chunks

On HTTP/1.1 a client abandons a `PATCH` by closing its connection, and sends `HEAD` on another. A gateway that was paused or busy may handle them in either order. Both long fault runs had two such cases:
the abandoned chunk advanced the offset after the `HEAD`, so the next chunk got 409, or it took tusd's lock from the next chunk, which got 400.

| Option | Outcome |
| --- | --- |
| Refuse a chunk whose context has ended | This was the code. Go notices a closed connection only after it has read the body. |
| Ask the socket with `POLLRDHUP` | Not built. The FIN waits behind the unsent body, and a proxy hides it. |
| Order requests by the time of `accept` | Not built. Connections are reused. |
| Discard every interrupted chunk | Not built. A client that sends the whole file in one request could never resume. |
| **Bytes are final only once a response has reported them** | Chosen. Until then, a chunk with the same offset replaces them. A chunk also waits for another instead of interrupting it. |

A replacement lowers the checkpoint first, or a power loss could leave zeros below it. The unreported offset is only in memory, because losing it costs one 409. A delayed chunk that is complete, and
whose closed connection is not noticed before its response, still counts: it cannot be told from one whose client is waiting.
