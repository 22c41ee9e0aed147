# The speed of a rebuild

## Problem

Two million videos took 97 to 101 s without a backup on 8 cores, so 40 million take 34 minutes against a target of 30. At 500,000 videos the CPU time was about 110 s in the three metadata members,
45 s in the controller and 40 s in the marker stores. Over half of the controller's went into receiving and merging markers, the latter under one mutex.

## Changes

CPU seconds for 500,000 videos, on 4 cores of a machine with a load average of 70 to 140. They are single runs, except for the first row, and the second row's changes were not timed separately.

| Change | Controller | Each member |
| --- | --- | --- |
| None, three runs | 43-50 | 35-38 |
| Nodes hold and send markers packed, without CBOR or pointers. The controller merges buckets of about 1,300 videos in parallel, and writes them in key order | 30 | 26-28 |
| No reads from a shard that had no record | 27 | 22-24 |

The packed form is never stored, and v0.5.0 still sends and receives CBOR. Forwarding each log line's CBOR was considered, but would have left the controller's decoding.

One fault was found by reading, and no benchmark of this size shows it. Partitions and shards divide the same hash, so with 480 partitions each would have kept only one of 16 shards busy.
The counts are now coprime.

## Result

`BenchmarkRebuild` with 2 million videos in 4 shards, every role on the same 8 cores of a busy machine, in the order of the rows. There was no time for three runs of each.

| Code | Without a backup | After a backup is loaded |
| --- | --- | --- |
| `9a11d75` | 60.6 s | 40.9 s |
| `ded7220`, before the changes | 116.6 s | 88.7 s |
| `9a11d75` | 68.5 s | 42.2 s |

Twenty times that is 20 to 23 minutes for 40 million videos, a size that was not run. On 4 cores that other jobs also used, the new code took 155 s and 148 s.

## Wrong guess

[complete-knowledge](complete-knowledge.md) expected little from a compact format, because decoding was 12 of the controller's 76 µs. That left out encoding, allocation and garbage collection, on both sides.
The largest remaining cost is etcd's own, about 45 µs for each record in each member.
