# A gateway limited by its hardware

**Problem.** Fixed limits let a gateway read 52 segments at once. With 5,000 viewers and reads of 300 ms, 7cb0049 answers 503. All limits now derive from `--memory-bytes`.

**The small limit had been the only flow control.** Without it, a gateway that fell behind let responses queue on the nodes, which answered `busy`, and
all three runs had 503s. The nodes now flag such a refusal; the read waits, and the gateway lowers its read limit and raises it slowly.

**HTTP/2** made two system calls for each frame of 16 KiB. Collecting its writes for up to 1 ms, with larger chunks, cut 300 viewers from 0.76 to 0.54 cores (HTTPS: 0.39).
The next runs gave under 700 MB/s with a saturated load generator, which now has smaller windows and a ramp.

`go run ./test/peers gateway --server-cores 14 --client-cores 18`, three runs of 00547fb without errors. The demand is 3,125 MB/s on 8 cores.

| Protocol | MB/s | p99, s | Cores | With huge pages for buffers (not kept) |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 3,123-3,127 | 0.32-0.33 | 4.0-4.7 | 3.8-4.8 cores |
| HTTPS | 3,098-3,129 | 0.35-0.40 | 5.2-6.6 | 5.8-6.4 cores |
| HTTP/2 | 2,040, 2,399, 2,898 | 6-8 | 7.8-7.9 | 1,827-2,540 MB/s |

HTTP/2 is within 25% of HTTPS in two runs of three. `net/http` starts a goroutine and copies once more for each frame.

## The rules after v0.7.0

A gateway has one budget, `--memory-bytes`. The cache takes half of it by default, and these shares apply to the rest.

| Use | Bound | Beyond it |
| --- | --- | --- |
| Objects being read | 3/8 | Requests wait in deadline order. |
| Objects that wait for their viewer | 1/8 | The response continues from a file. |
| Uploads | 1/6, up to 1 GiB | Uploads wait, and more than 512 get 503. |
| Downloads | 1/12, up to 512 MiB | Objects wait in files. |
| Segments read to generate an MPD | 1/32 | Starts wait, and get 503 after 15 s. |
| JSON bodies of 1 MiB or more | 1/96, or one request, for each of 3 operations | Requests wait, and get 503 after 25 s. |
| Manifests and placements | 3/32, and at least 128 MiB | The least recently used are evicted. |

A gateway that lacks CPU time or bandwidth lowers its bound on reads, so that requests wait before they take memory.

One upload at a time may exceed its bound, by needing five times its largest segment. Connections are not bounded: a viewer's takes 30 to 50 kB, and a download's up to 8 MB.

An upload needs its own size in `--spool-dir` until it is acknowledged, and gets 503 if that is not free. The files of slow clients take at most
8 GiB there, or a quarter of the space that was free at the start. Beyond that, the oldest response is aborted.
