# S3 write speed

**Problem.** Writing and committing a ladder of 10,807 files took 1.2 to 1.35 times MinIO's time, and 0.29 to 0.32 of its disk operations. The targets are 1 and 0.25.

## Roofline

Ten clients wait for their answers, so a pack has at most 10 objects, and the ladder is a chain of 1,081 packs. Its 2.8 GB cost 18 CPU seconds, or 3 s on 6 cores; the write took 49 to 57 s.
The limit is therefore the latency of one pack, whose minimum is one transfer, the fragments' sync, a commit, the markers' sync and the publication.
MinIO's 48 s, less 7 s for the commit, allow 38 ms for each pack.

A trace of 183 packs on saturated cores, and a profile of all processes:

| Step | Catalog calls | ms, 10th percentile |
| --- | --- | --- |
| Receive the next 10 requests | 10 reads of the bucket | 19.3 |
| Intent | 1 read, 1 write | 8.7 |
| Open 12 copies | | 3.6 |
| Send and sync them | | 13.8 |
| Commit | 4 reads, 1 write | 14.1 |
| Markers | | 6.6 |
| Publication | 1 write | 3.8 |

The metadata members took 44% of the CPU time, the storage nodes 32% and the gateway 22%. Each marker sync also synced its directory, which is 12 of a pack's 150 disk operations.

## Changes

Each row adds to the one above. These are 1,807 files on an ext4 image in memory, in three alternating runs on cores that other work saturated, so only large differences count.

| Change | Write, s | CPU s | Disk operations, thousands |
| --- | --- | --- | --- |
| None | 19.3, 17.8, 9.1 | 35.5, 36.8, 27.4 | 30.3, 29.3, 24.4 |
| A marker log syncs its directory only after its entry has changed | 22.4, 23.7, 9.4 | 37.5, 39.3, 30.5 | 27.9, 30.1, 22.8 |
| A PUT assumes the bucket of the last second, and its pack confirms that with one read before the commit | 19.6, 17.0, 8.9 | 32.2, 32.3, 27.5 | 29.7, 27.5, 23.2 |
| From the fourth pack in a row, each opens the intent and the copies of the next | 14.3, 6.9, 7.6 | 29.7, 22.7, 25.8 | 27.3, 24.6, 23.0 |

The first is within the noise here, where a flush costs nothing. The costs are an aborted intent at the end of each burst, and a 503 for a PUT within 1 s after another gateway has created its bucket again with other rules.

What remains of a pack's 120 operations is 12 fragments, 12 markers, 11 writes of the members' logs, about 35 writes of the file system's journal, and 48 flushes.

| Not built | Why |
| --- | --- |
| A second pack in flight | It halves the packs' size, and so doubles the operations. |
| Fewer markers, or no sync of a copy's directory | A confirmed object would survive less. |
| One read for a commit's state and intent | About 4% of a pack, by the trace |
| Ingesting the archive while it is gathered | The commit already occupies about 5 of 6 cores. |

## Result

`go run ./test/peers ladder --server-cores 6` at `a3bfc52f`, on an idle 32-core AMD EPYC VM with one ext4 disk; three runs, alternating with MinIO.

| 10,807 files, 2.8 GB | vodstore | MinIO | Ratio |
| --- | --- | --- | --- |
| Write + commit, s | 32.5+6.6, 30.2+7.0, 29.4+6.2 | 41.6, 48.3, 44.1 | **0.94, 0.77, 0.81** |
| CPU s | 132, 136, 124 | 209, 246, 219 | 0.55-0.63 |
| Disk operations of the write, thousands | 250, 244, 238 | 909, 964, 945 | 0.275, 0.254, 0.252 |

The time meets its target, and **the disk operations narrowly miss theirs.** The earlier code was not run on this machine, so a part of the gain over 1.2 to 1.35 may be the machine's.
