# The lookup tail of a replicated catalog of 40 million records

**Problem.** The target is a lookup p99 under 25 ms at 3,000 lookups/s and 100 uploads/s, also during scans,
listings, compaction and a member's restart. The only full-size figures had one member on an overloaded machine.

[catalog-read-stalls.md](catalog-read-stalls.md) continues with traces, and corrects the attribution to idle mark workers below.

**Set-up.** `BenchmarkCatalog` on three members and one client, each a virtual machine with 8 cores and 32 GiB.
A load takes 7 minutes and a restart of all members 4, so the old code ran once and then the new code three times
on the same data, not alternately. Only the client's change was measured by itself.

| Phase: lookup p99 in ms | Before (`e80cc5b`) | After (`0002e49`) |
| --- | --- | --- |
| Steady | 41 | 21, 29, 76 |
| Scan | 20 | 21, 27, 22 |
| Listing | 17 | 17, 20, 13 |
| Compaction | 18 | 14, 24, 15 |
| Backup | 39 (p99.9 144), in 97 s | 17, 27, 23 (p99.9 24 to 37), in 55 to 69 s |
| Member stopped and restarted | not run | 36 |
| Member killed and restarted | 82, back after 141 s | 86, back after 156 s |
| Peak resident memory | 31 GB, soon after the bulk load | 27 GB, after a restart; not comparable |

Only the backup's gain is beyond the noise. The restart is still a miss.

## Bottleneck 1: the network, which the first runs did not measure

Through the first five phases the median rose from 4 to 10 ms, and it looked like a leak. CPU use was flat. The
benchmark now times TCP handshakes beside the lookups. In 13 of the 15 later runs with all members up, the lookups' p99 was
2.2 to 3.2 times the handshakes' p99, which itself moved between 5 and 12 ms. The run with 76 ms had a handshake p99 of 44 ms.

That factor is the protocol. A linearizable read is one round trip to the leader, one from the leader to a majority,
and a wait for the previous confirmation, since etcd has one in flight for each shard. Through a follower it is one more.

**Clients stayed with followers**, because a client changed its member only after a hedge had won. One read in 16 now
goes to two members at once. Old and new client alternately, 20 s each, against the same members:

| Client | p50 (ms) | p99 (ms) |
| --- | --- | --- |
| Sticky | 9.8, 9.2, 8.7 | 107, 28, 26 |
| Racing | 8.0, 7.8, 5.6 | 27, 24, 12 |

It costs 6% more reads. A shorter hedge delay was not tried: once the first attempt is at the leader, a follower
cannot answer sooner unless only the leader's local read is slow.

## Bottleneck 2: garbage collection

etcd's key index is 4 objects and about 175 bytes for each key: 7 GB and 160 million objects on each member.
Go collects in two ways (`startCycle` in the runtime's `mgcpacer.go`). The collection that runs every 2 minutes uses a
quarter of the processors. One that allocation triggers also puts a mark worker on every idle processor, and a lookup
passes through many goroutines. The slow lookups came in bursts of 10 to 30 s, in the phases in which a member's
count of collections rose. No trace was taken, so the attribution of each burst is an inference. The aim became to
allocate less than the heap's headroom, about 7 GB, in 2 minutes. A member allocates 35 MB/s, or 53 MB/s while another is down.

- **A scan allocated 210 bytes for each record**, 8 GB in all, 97% of it in etcd's `UnsafeRange`. It now walks a bbolt
  cursor over a snapshot. That also removed the lock that writers waited for, the check for a concurrent compaction and
  a semaphore. The cost is a type assertion on etcd's snapshot, which the scan tests check, and pages that cannot be reused during a scan.
  The scan's duration did not change (82 s before, 71 to 82 s after). The client spends 3.5 microseconds of CPU on a record.
- **One member led 14 of 16 shards.** With racing it would have answered nearly all lookups, and its crash stalled them all. Leadership is now balanced.
  In the first design (`0002e49`) a leader pushed shards to any member that served. The restarted member then had 200 to 600 slow
  lookups a second for 15 s, as it was collecting the garbage of its start. It now collects first and then asks for shards, which needs no status calls either.
- **`GOGC=150`**, with 20 shards on other machines, gave 41 and 43 ms during restarts and 25 ms steady, at up to 29 GB.
  That is no clear gain and risks the memory limit in a restore, so the default stays.

**A fast network alone does not meet the target.** One run over loopback had 5.1 million records, with three members and the client on the
same 8 cores of a machine at a load average of 150. The steady p50 was 1.7 ms, but the p99 32 ms; the other phases had 30 to 243 ms, and a kill 502 ms.
The steady tail came in bursts of 2 to 3 s, about every 28 s, which matches the 5 collections of each member: a heap of 1 GB has too little headroom
for 2 minutes at this rate. Members that share cores also delay each other. A minimum headroom for mid-sized catalogs was not tried.

## Bottleneck 3: a restart

- All 16 shards were copied at once, and for 11 s two thirds of the lookups were slow. With two copies at a time that burst is gone, and
  the restart needs disk space for two shards only. The copy takes about 100 s at 50 MB/s for each stream, and overlaps the loading.
- **Wrong guess: that would be enough.** With one of 3 members down, the leader has no choice of follower, each survivor has
  half of the load, and a collection on either delays every shard. In the run with 86 ms, two thirds of the lookups were slow for 23 s.
- The election after a kill is 0.7 to 1.0 s for the killed member's shards. That is about 0.2% of the window's lookups, so it sets the maximum, not the p99.

## Suspects that were not the cause

- bbolt remaps: the initial mapping of 8.8 GiB exceeds the quota.
- Compaction: 14 to 24 ms with etcd's default batches, no worse than steady.
- The database's commit blocks reads for two fsyncs. It now happens once a second instead of ten times. With fsyncs of 0.3 to 0.6 ms here, no gain was measurable by itself.

## Not built

| Option | Expected gain | Why not |
| --- | --- | --- |
| Leader leases | One round trip | A paused machine breaks linearizability |
| The client asks the leader for the value and, in parallel, a majority for its term | One round trip and no Raft messages for a read; the most promising | etcd exports the applied term, not the current one. Inferring it from the leader's ID leaves a window for a stale read when a leader is deposed and re-elected |
| Five members | A follower's collection is hidden during a restart | Supported, but not measured at this size |
| A store whose index is not on the Go heap | No long collections, and restarts in seconds | It replaces etcd's storage |

## Mismatches with etcd's source, found on the way

- The write that exceeds the quota is applied and returns an error (`apply/quota.go`). A committed upload was reported as failed. The client now reads the outcome.
- During a quota alarm every transaction with a put is refused (`apply/capped.go`). Deleting a video writes a retirement, so the manual's advice to delete videos could not work.
- A replica knows its leader before it has applied the backlog, and was reported ready then. It now completes a linearizable read first.
- etcd logs an error for each canceled read, which hedging causes on a healthy cluster. Those entries are dropped.

## A shard stalled for 35 s after a partition

The fault test dropped one member's outgoing connections for 13 s, healed that, and killed another member. One shard then committed nothing for
18 to 35 s, in two runs, while lookups worked. The first suspect was the new balancing, since Raft drops proposals during a transfer.

Those runs kept no logs. In a reproduction of the partition, the cut-off member never closed its Raft streams, although etcd gives them a read timeout of 5 s.
`NewTimeoutTransport` sets `Transport.Dial`, which Go ignores because `NewTransport` has set `DialContext`. So each stream resumed only at TCP's next
retransmission, whose interval doubles. Heartbeats and log entries have separate streams, which would explain lookups without commits.

The dialer is out of reach, but the sending side is our listener, which now sets `TCP_USER_TIMEOUT` to 2 s. etcd then sends through its HTTP pipeline.
After a one-way partition of 12 to 15 s, the member was ready 1.0 to 13.3 s after the heal before the change (median 9.6 s, 21 rounds), and at once after it (21 rounds).
