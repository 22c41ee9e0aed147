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
