# Timings of procedures and components

These were taken between v0.2.0 and v0.5.0 to check that no procedure or component is unreasonably slow. Most ran on a heavily loaded machine, so they show orders of magnitude.

## Operating procedures

One run of each procedure on 23 processes on one shared 32-core machine, with 87 videos (47 MB stored). The processes were started with
the units' environment variables, not by systemd.

| Procedure | Result |
| --- | --- |
| Certificate renewal and rolling upgrade, 3 s between nodes, under `vodstore bench` at load 0.6 | 76 s. 217 viewers, no stall, no refusal, p99 startup 0.17 s |
| Add a storage node | It held an average share within 5 s |
| Drain a running node | 17 s, including the 15 s for which moved fragments stay readable |
| Drain a dead node | 33 s and 49 s (two runs) |
| Replace a node's disks | No degraded video 2 s after its start |
| Replace a metadata member | Ready within 1 s |
| Restore, from empty members to ready gateways | 2 s; all 87 videos verified |

## Clients

Median of 3 runs on a local cluster of 16 storage nodes with its data in tmpfs and no gateway cache. The 32-core machine (AMD EPYC) was
heavily shared, so compare the columns, not the absolute times. curl and the CLI include their process start (about 25 and 50 ms).

| Operation | curl | CLI | Go client |
| --- | --- | --- | --- |
| Upload, 416 kB MP4 | 0.07 s | 0.13 s | 0.04 s |
| Upload, 976 MB MP4 | 5.4 s | 5.0 s | 5.5 s |
| Skip the same file | | 0.9 s | |
| Download, 416 kB | 0.05 s | 0.10 s | 0.03 s |
| Download, 976 MB | 2.0 s | 2.0 s | 2.0 s |
| List 1,000 videos | 0.09 s | 0.20 s | 0.07 s |
| Upload a directory of 1,000 files of 28 kB | | 13 s | |
| Refuse a conditional upload of 1 GB (this row and those below: 12 nodes on disk) | 0.02 s | 0.06 s | 0.004 s |
| List 500 versions, or roll back | 0.02 s | 0.08 s | 0.009 s |
| Purge 500 versions | 0.22 s | 0.24 s | 0.19 s |
| List 20,000 hidden files | 0.05 s | 0.14 s | 0.05 s |

## Storage nodes

On a shared 32-vCPU AMD EPYC VM with ext4, at a load average above 100. CPU figures include the client.

| Figure | Result | Command |
| --- | --- | --- |
| Indexing 270,000 files, directory cached | 0.85 s, 37 bytes a file | `go test -run '^$' -bench Open ./internal/storage/fragmentstore` |
| Saturated rate over channels / injected mean | 0.997 to 1.006 | `go test -run '^$' -bench . ./internal/storage/diskqueue` |
| 2 KiB read over TLS, 32 in flight | 11 to 18 µs of CPU, no allocation | `go test -run '^$' -bench SmallRead ./internal/storage` |
| 12 concurrent 12.5 MB copies to one node, with `fsync` | 1,160 to 1,340 MB/s | `go test -run '^$' -bench Upload ./internal/storage` |
| Capacity gain in a simulated week: 3.6 GB of memory; 100 GB of flash | 1.30; 1.86 | `go test -run '^$' -bench Week -timeout 1h ./internal/storage/rangecache` |

## Remuxing

These rates cover parsing, remuxing and verifying 400 s of H.264 and AAC at 5 Mbit/s, in three runs on 2 cores of a busy
AMD EPYC machine: `MEDIA_FILE=film.mp4 go test ./internal/format/media -run '^$' -bench RemuxFile -cpu 2`.
Remuxing holds 24 bytes for each sample, besides the segments in progress.

| MP4 | Matroska | MPEG-TS | MPEG-TS that needs a repair |
| --- | --- | --- | --- |
| 1,310-1,440 MB/s | 900-940 MB/s | 2,700-3,010 MB/s | 170-190 MB/s |

## Catalog

The target is a lookup p99 of 50 ms when steady, and 500 ms during a restart, scan or backup, at 40 million records. It has not been confirmed at that size. The following figures are from three runs with 2.6 million records, 3 members, 3,000 lookups/s and 100 uploads/s, over loopback. Other work overloaded the machine's 32 cores (load average 43 to 76). No lookup failed.

```sh
GOMAXPROCS=3 go test ./test/metadata -run '^$' -bench 'Catalog$' -benchtime 1x -records 2600000 -steady 20s -phases load,steady,scan,backup,restart,kill
```

| Phase | Lowest p99 (ms) | Highest p99 (ms) |
| --- | --- | --- |
| Steady | 51 | 153 |
| Scan | 69 | 402 |
| Backup | 24 | 101 |
| A member restarts | 25 | 342 |
| A member is killed | 350 | 978 |

## Controller

The rebuild ran on otherwise idle virtual machines, and the rest on a shared one with 32 vCPUs.

| Measurement | Result | Command |
| --- | --- | --- |
| Finding one of 1,800 nodes' videos in 10 million records | 0.5 to 0.6 s; a full scan takes 15 to 25 s | `go test ./test/metadata -run '^$' -bench Catalog -records 10000000 -members 1` |
| Rebuild on 48 simulated hard disks with 106 viewers each, its first 120 s in two runs | 1.7 to 1.9 MB/s for each disk with smooth playback, so 48 to 56 minutes for 10 TB on 1,800 disks | `vodstore bench scenarios/hard-disk-rebuild.yaml` |
| The leader of 1,800 simulated nodes with 300,000 active videos, one run | 2.1 cores and 1.6 GB; a failover delays plans by 5.6 s | `go test ./internal/controller -run '^$' -bench 'ControlPlane$'` |
