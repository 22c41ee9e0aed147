# Migration speed

**Problem.** 12 PB in 30 days is 4.6 GB/s, more than one machine imports.

## Workers

`import apply --shard-count` already divides one plan by a hash, so nothing was added. A commit requires that the video is absent and was not deleted, so workers need no coordination.
A queue with leases would balance better, but needs shared state, and would separate a title from its receipts. With 160 titles the largest of 4 shards had 8% more than its share, and that falls with the square root of the count.
The titles below one directory with playlists stay in one shard.

Of 4 workers, one was killed, and 3 more with another shard count and empty work directories were started beside the others. All 32 videos had one version and the right SHA-256 (one run). Two workers may both report `uploaded`.

## CPU time

MinIO, one worker, 2 gateways and 12 storage nodes on loopback, with their files in memory, on 16 AMD EPYC cores that other tests saturated. 32 MP4 files of 78 MB, uploaded in parts; the two versions alternated, three runs each.

| Process | CPU seconds for each GB | MB/s for each core | Cores for 4.6 GB/s, calculated |
| --- | --- | --- | --- |
| Worker, before | 5.6-5.8 | 175 | 26 |
| Worker, without the unused MD5 | 4.0 | 250 | 18 |
| Gateways | 7.5-8.2 | 130 | 36 |
| Storage nodes | 5.2-5.7 | 180 | 25 |

The worker computed an MD5 digest even if the ETag was that of a multipart upload, and so none. An object with a plain ETag still needs it.
Of the remaining 4.0 s, 2.9 are in the kernel, for two transfers and the staged copy. TLS to the bucket and real disks are not included. One worker moved 190-573 MB/s, depending on the other load.

## Scaling

With a source that a proxy limited to 5 MB/s for each worker, 1, 2 and 4 workers moved 5, 9 and 17 MB/s, in each of three runs. That shows only that they do not wait for each other.
At 40 MB/s for each, the loaded machine was the limit from 2 workers on: 30-32, 33-64, 46-55 and, with 8, 56-76 MB/s (two runs). Growth up to 4.6 GB/s on separate machines is not measured.

`go run ./test/peers imports --client-cores 12` gives each worker one core and 64 MP4 files of 16 MB, and 2 gateways and 12 storage nodes share 12 cores. Three runs at `a3bfc52f`, on an idle VM with one disk for all:

| Workers | MB/s | Busy cores of the cluster |
| --- | --- | --- |
| 1 | 209, 172, 207 | 3.1-3.2 |
| 2 | 360, 326, 339 | 5.0-5.2 |
| 4 | 532, 510, 534 | 7.1-7.9 |
| 8 | 556, 454, 448 | 9.6, 6.5, 6.2 |

The rate grows up to 4 workers. At 13 to 18 s/GB, the 12 cores allow 700 to 900 MB/s, so **the plateau is not shown to be the hardware's.** The disk is a suspect: it also holds the workers' and gateways' temporary files, and the two
slower runs had a disk limit of 1,600 MB/s instead of 2,500. A run with all files in memory, which would tell, was invalid on saturated cores.
