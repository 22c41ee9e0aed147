# What stalled the catalog's lookups, traced

**Problem.** [catalog-tail-latency.md](catalog-tail-latency.md) left the lookup p99 above 25 ms during restarts, and blamed garbage collection without a trace.

**Set-up.** `BenchmarkCatalog` over loopback on one virtual machine: three members and the load generator on 3 cores each, 16 shards, one disk
shared with other work. Each second's slow lookups were laid beside `GODEBUG=gctrace=1`, the cores' use and stolen time, and a probe's fsync time.
The kernel had no netem, so no delay was added. The versions ran in sequence, **once each and not alternately**, and the host's load varied.
Only the stalls of seconds, and their coincidence with the traces, are beyond that noise.

| 10 million records; lookup p99 in ms | Steady | Restart | Longest stall |
| --- | --- | --- | --- |
| Before | 40 | 1,152 | 3 s, as both survivors began a collection |
| Reads confirmed outside the Raft loop | 17 | 1,373 | 3 s, twice: as each survivor began one |
| Also no heap goal, and copies synced every 4 MiB | not run | 15 | none; no survivor collected in that window |

## Cause 1: each read went through the Raft loop

The steady run had bursts of slow lookups while no member was collecting, so the inference was incomplete. In a survivor's `runtime/trace`, 45% of the time
in system calls was the log's fsync, inside the loop that also sends the heartbeats of ReadIndex. Another 14% was dialing the member that was down,
once for each read. With 190 reads a second on a shard, etcd batches nothing, so a read cost four messages.

Members now ask each other for their Raft term directly (`reads.go`). The earlier objection was that etcd exports only the applied term. `raft.Node.Status`
has the current one, and its goroutine does no I/O. Reaching it takes reflection on a private field, which fails at every start if etcd renames it.
The argument is that of ReadIndex, with no clock. A follower now needs one round trip too, so hedging to it helps. A member's steady CPU fell from 1.8 to 1.25 cores.

| Deliberate bug | Caught by |
| --- | --- |
| No majority | `TestDeposedLeaderAnswersNoRead` |
| No wait for the index; always fall back to etcd | `TestReadNeedsNoRaftMessageButEveryCommit` |
| Ready as soon as the leader is known | `TestMemberIsReadyOnlyAfterCatchingUp` |

Rejected: `CommittedIndex` as the read index, which would not wait for a leader's slow fsync. Raft hands out committed entries in pages, so it can trail what a follower has applied.

## Cause 2: mark assists, in the first seconds of a collection

Idle mark workers, the earlier suspect, are nearly harmless: collections with 8 to 40 s of idle marking left no burst. Every stall of seconds began with a
collection whose assists totalled over 2 s, while one member was down, so that no hedge could avoid the collecting one.

1. **Wrong guess: without a heap goal nothing assists.** With `SetGCPercent(-1)` and our own trigger, 40 million records still had 2.5 to 2.8 s of assists
   and a stall of 2 s in each survivor's collection: p99 714, 697 and 565 ms in three restarts. Whatever the goal, a goroutine marks 64 KiB before its first
   allocation unless the shared credit covers it (`gcOverAssistWork`). Each waiting lookup is a goroutine, so the queue feeds itself.
2. **Lending credit.** A goroutine's unused allowance joins the shared credit when it exits, at the current goal's rate. One goroutine earns it without a goal, sets a goal
   and exits. Assists fell to 0 to 69 ms in a collection. This relies on the runtime's accounting, so `TestNewGoroutinesDoNotAssist` guards it (it caught 3 of 4 runs without the exit).
3. **A bug in that.** The release of start-up garbage overlapped a scheduled collection, which then ran without credit: 8.3 s of assists, a stall of 13 s and 500 failed lookups.
   Both now run in one loop. No test reproduces the overlap.

A first version had no goal at all, and a member that loaded 10 million records grew to 18 GB. The goal now stays set until the sweep ends.
Not tried: gRPC's stream workers, each of which would pay the same 64 KiB; a fourth processor, which gives the collector a dedicated worker; five members.

## Cause 3: clients polled the member that was down

Each waiting read retried it every 25 ms. In a restart during which the host took 10 to 30% of the cores' time, the load generator then stayed saturated for
170 s while the members were not, and 5% of the lookups failed. A retry now waits for the connection. The gain was not measured by itself.
Hedges still double the reads once the latency exceeds 200 ms.

## Smaller findings

- A copied shard was synced once, which delayed other fsyncs on the disk by 75 to 190 ms. With a sync every 4 MiB the probe saw mostly under 40 ms.
- After a Raft snapshot etcd does not update its applied index. A member that joined an idle catalog refused writes and retried its first one in a busy loop: 6 cores and 44 GB resident.
- Left: a member that was away for over 5,000 entries of a shard may be sent a Raft snapshot after its own copy, and then loads that shard twice.

## All runs with 40 million records

Lookup p99 in ms. The members changed version as they restarted, so a column names the code of those that served.

| Phase | No heap goal (`8bf595c`) | Credit lent, with the overlap bug (`09e0428`) | Credit lent, no overlap; load generator with `GOGC=1000` |
| --- | --- | --- | --- |
| Steady | 15; 36 with up to 27% stolen time | | 12.1 |
| Scan | 40, in 46 s, beside a build | | 30, in 42 s |
| Listing | 44, beside a build | | 7 |
| Compaction | 30, beside a build | | 5 |
| Stop and restart | 25,352 (cause 3); 697 | 6,406 | 26 |
| Kill and restart | 714; 565 with one survivor that lent credit | | 14 |

The load generator holds 768 connections in one process. With Go's default it had slow lookups about every 2 s and a TCP handshake p99 of 6 to 46 ms in restarts;
with `GOGC=1000` that p99 was under 2 ms. So its own collections were probably part of the tail, and the last column has two changes.
In that column both survivors collected during each restart. They ran `09e0428`; only the restarted member had the overlap fix, and a restart right after another was not repeated.
In the restart with 26 ms, the densest slow lookups came while both survivors were marking. Staggering the members' collections is the next thing to try.

## Old and new alternately

The runs above were in sequence on a busy host, so the whole change was repeated against v0.3.0 on an idle one: 10 million records, three runs each
(the manual's metadata page at `7cb0049`). A restart's lookup p99 fell from 102-196 ms to 16-49 ms, and the upload p99 in it from 239-350 ms to 54-116 ms. The steady
lookup p99 is within the old range but no longer varies, and the steady upload p99 did not improve (51-86 ms against 32-153). The three causes were not separated.
