# Scans and listings at 40 million records

**Problem.** A lost server's videos must be found within 2 minutes, without harm to stream starts.
All figures are from `BenchmarkCatalog` with 40 million records in 16 shards on one member
(`GOMAXPROCS=10`), under 3,000 lookups/s and 100 uploads/s. They are single runs on a machine that
was shared throughout, so only large differences mean much. Each row has several changes; a run
takes 12 minutes, and they were not measured one by one.

| Version | Load average | Scan | Lookup p50, p99 during it | Page of 100, p50 | Backup; lookup p99 |
| --- | --- | --- | --- | --- | --- |
| etcd's ordered `RangeStream`, 16 at once | 110-400 | 121 s | 84 ms, 1,076 ms | 27 ms | 60 s; 262 ms |
| Storage order; listing without read-ahead | 70-120 | 77 s | 20 ms, 166 ms | 19 ms | 61 s; 125 ms |
| Pooled buffers, 4 scans at once, scanner in its own process | 40-95 | 53 s | 1.4 ms, 29 ms | 9 ms | 73 s; 251 ms |

The first two backups were discarded in memory, and the third was written to the member's disk.

**Why the ordered stream is slow.** etcd stores values by revision. For each key in order it visits
the index and then searches the database: cache misses all the way, as IDs are unrelated to upload
order. The member saturated its processors.

**Storage order.** The controller needs no order, so a member reads the database sequentially and
forwards the stored bytes. It cannot ask the index which revision is current. But up to the compacted
revision each key occurs once, so a first pass over the later revisions finds all that are superseded.
The request is etcd's own call plus a header, which an external etcd ignores, so the client has one path.

A bug that the tests caught: a `ConcurrentReadTx` can hold a stale copy of the write buffer even
after a forced commit, and `UnsafeRange` appends it to the database's result. A backup of 2 videos
had 4. The scan now takes the shared read transaction for each chunk.

**Wrong guess: the sequential read would be enough.** Half of the member's profile was then garbage
collection, much of it assists, some charged to lookups. etcd's gRPC codec allocates every message, and
the heap is 10 GB of pointers. gRPC's own codec pools its buffers. Part of the remaining delay was
probably the benchmark's fault: it scanned in the process that timed the lookups. The scanning client
is now the limit, at 154 s of CPU for 40 million records.

**Listing.** A range with a limit counts all remaining keys, about 3 s at this size. An unlimited
stream that the client abandons avoids that, but every shard reads ahead until flow control stops
it. A member now reads exactly one page without counting, and the client asks each shard for twice
its share of the page instead of the whole page.

**Hedge delay.** With 3 members and 10 million records, the steady p99 was 52 ms with a minimum hedge
delay of 30 ms and 20 ms with 10 ms. During a scan it was 36 and 45 ms, and during the leader's
restart 120 and 183 ms; a restart of all members took 66 and 97 s, which shows the noise. That is one
run each and proves no gain. 10 ms stays because a hedge after 30 ms cannot help a target of 25 ms.

**Not fixed** at that time; [catalog-tail-latency.md](catalog-tail-latency.md) continues.

- The steady p99 at 40 million was 11, 13 and 38 ms in three runs. A collection lasts 5 to 7 s at 10
  million records and is the suspect, but it was not separated from the machine's noise.
- A backup raises the p99 to 230-320 ms when it is written to the members' disk. The cause was not
  isolated; write backups from another machine.
- A restart spends over 90% of its CPU rebuilding etcd's index, mostly in cache misses on key
  comparisons: 18 CPU seconds for each million records. Fixing it means changing etcd.
