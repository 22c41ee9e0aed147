# Write protocol: telling a busy node from a paused one

All figures are from a shared 32-vCPU VM at load averages of 100 to 280.

## Problem

An upload gets 10% of a saturated disk, so a healthy node can accept no bytes for many seconds. A paused node must be replaced within about 3 s. A timeout on the socket cannot tell the two apart.

## Options

| Option | Assessment |
| --- | --- |
| PUT with a write timeout | Fails busy nodes or waits for paused ones |
| PUT plus separate health calls | Two connections, and a healthy answer says nothing about this write's disk |
| Frames on the read connection | Megabytes of upload ahead of urgent reads and their cancellations |
| Full-duplex PUT with heartbeats in the response (chosen) | One request; `net/http` pools the connections |

Only the last was built. The sender counts heartbeat intervals and does not read the clock, so a pause of the sender itself is not blamed on 12 nodes. It sends keep-alive frames, because it may be blocked for minutes by the slowest of its other 11 nodes.

With one of 14 nodes stopped by SIGSTOP, two uploads took 3.06 and 3.05 s.

## Small blocks

The first version sent every block through the disk queue, with two goroutines for each. The sender also took a pooled buffer after its last batch and never returned it. Both were changed together: blocks of at most 16 KiB are written inline when no service time is injected. `BenchmarkUpload`, 12 copies of 150 blocks of 1 KiB, client and node together, run alternately:

| Version | CPU ms | Wall ms | Allocations |
| --- | --- | --- | --- |
| Queued | 108, 104, 104 | 26, 26, 28 | 26,600 |
| Inline | 51, 54, 59 | 18, 15, 17 | 8,300 |

Twelve copies of one 2 KiB block did not change: 19-31 ms of CPU before and 21-27 ms after, or about 2 ms a copy, including the two syncs and the replacement of the previous iteration's file.

## Large blocks

Twelve concurrent copies of 40 blocks of 312 KB reached 1,161 and 1,341 MB/s on one node, at 3.8 CPU s/GB for both ends. `sync_file_range` every 2 MiB keeps the final `fsync` short; its gain was not measured alone. System calls were 43% of a profile of all the package's benchmarks. `crypto/tls` makes one for each 16 KiB record, so batching records, as the read protocol does, is the next step.

## Heartbeats under CPU starvation

With 192 concurrent uploads on a machine short of CPU, 3,000 copies needed 1,840 to 2,230 replacements for "stopped responding". The busiest
healthy nodes missed 3 s on single connections, so placement drifted away from the fast servers. A paused node is silent on all its writes, so the
3 s now count only while no write to that address receives a status; one write alone may be silent for 15 s. A test covers the rule. The 192 uploads
were not repeated with it.
