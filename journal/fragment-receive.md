# Receiving fragments in place, from peers that may pause

**Problem.** The CPU floor requires that a fragment goes from the socket straight to its position in the segment's buffer,
and that missing fragments are reconstructed in the same buffer. But a storage node can pause in the middle of a frame. The
receiving goroutine is then blocked in `read` with a slice of that buffer, and will write to it whenever the node resumes:
possibly after the segment was verified, while it is being sent, or after the buffer was reused.

| Option | Verdict |
| --- | --- |
| Receive into a buffer per fragment, then copy | Safe; costs one more pass over every byte (about 0.07 s/GB at 14 GB/s, against a floor of 1.1). Not built. |
| Interrupt the `read` with a deadline, and wait for the receiver | Puts a goroutine switch and a deadline race on every cancellation, and makes a caller depend on another goroutine. Not built. |
| The receiver holds a reference to the buffer during a chunk; `Cancel` reports that it does | Chosen. The reader decodes into a new buffer in that case only, and the old one returns to the pool when the chunk ends or the connection closes. |

`TestNodePausedInsideAFragmentIsReplaced` and `TestCancelDuringReceiveKeepsBufferOutOfPool` stop a connection inside a
frame and check both buffers afterwards.

**Sending.** A goroutine per connection for writes would be 1,800 more stacks in a gateway, and 8 wake-ups for a segment.
One goroutine writes for all connections without blocking; only a connection whose socket is full gets a goroutine, for as
long as it stays full. `crypto/tls` makes one system call per 16 KiB record and cannot resume a partial write, so TLS
writes into a memory buffer below it, and that buffer is flushed.

**First measurements** (`go test -bench ReadObject -cpu 4 ./internal/fetch`: client and 8 servers in one process, no
disks, 64 readers, one run on a shared machine):

| Segment | Plaintext | TLS |
| --- | --- | --- |
| 16 KiB | 49,000 segments/s | 40,000 segments/s |
| 2.5 MB | 3.7 GB/s | 2.4 GB/s |

**1,800 connections** from one client to one server process, 2 cores, shared machine: connected in 7.2 s (the pacing)
with 2.6 s of CPU; 17.5 KB of heap and stack each; 0.011 core while idle.

# Heartbeats

Periodic heartbeats from 70 gateways to 1,800 servers, often enough to notice a pause in 100 ms, would outnumber the reads.
So only a late read sends one. The first rule was wrong, and it took three attempts:

| Rule | Heartbeats per fragment read |
| --- | --- |
| A late read probes a node that sent nothing for 20 ms | 1.5% on `unequal`; **56%** on `mixed`, where reads with a 60 s deadline wait for seconds |
| ... for 32 service times (at most 500 ms) since the first unanswered read | 0.6% on `mixed`; **53-58%** with 8 gateways, 40-100 ms servers and 4 s queues, where a healthy connection is silent for 500 ms most of the time |
| ... and, unless the read is urgent, for 6 times the connection's usual silence (at most 4 s) | 0.0-1.2% on six fleets at load 0.97; 2.7% and 5.7% in fault runs of the slowest fleet |

The waiting time survives a cancellation. Otherwise hedges would resolve every read of a paused node before its probe,
and the node would never be suspected.

At a load average of 900 on 32 cores, running nodes were suspected and 0.2-2.2% of the requests were needless
replacements. A read now waits for a suspected node for 1/32 of its slack (0.8 s with a full buffer) before replacing it.
That gain was not measured separately.
