# The measurements of v0.5.0 to v0.7.0

These include the first commits after v0.7.0. The [current figures](../docs/benchmarks.md) supersede them.

With the default settings, one hard disk carries **at least 138 smoothly playing viewers** of a large library of bitrate ladders, at a mean of 5 Mbit/s, if fragments fill 10 of its 16 TB.
On a nearly full disk it carries at least 116. **The figures outside Default settings limit replicas to 5% of the stored bytes, and have no admission reserve** unless they name the default.

Playback is smooth if the p99 start and seek take at most 2 s, at most 1% of the viewers stall, and the stall ratio is under 0.1%. A refused start counts as late.
[The scenario reference](../scenarios/README.md) defines the limits and the workloads. Every byte is verified.

No figure comes from a real hard disk: disks are either emulated, or virtual and capped from outside.

## Default settings

```sh
sudo vodstore bench scenarios/capacity-library.yaml --viewers-per-disk 140 --seed 9201 --temp-dir /dev/shm
```

Cells give playing viewers for each emulated disk, as lower bounds. Each trial measured 75 s, once, on at least 8 cores of an AMD EPYC machine, with seed 9201 unless stated.
[The journal](capacity-baselines.md) lists every trial.

| `scenarios/capacity-*.yaml` | Replicas in the free space | Limited to 5%, in v0.7.0 |
| --- | --- | --- |
| `library`: 16 TB disks that hold 10 TB | 140; seeds 9202 and 9203: 138\* and 142\*. Starts are refused at 148. | 116; seed 9204: 117. Starts are refused at 123. |
| `adaptive`: players that lower their rung | 140, with 0.05% of the bitrate lost | |
| `memory`: 32 GB in each server | 156\* | 131 |
| `zones`: also, zoned disks | Starts are refused at 157 | 129 |
| `full-disks`: 5% is left for replicas | 116 | |
| `flash`: 650 GB in each server | | 159 |
| `clips`; `no-history`; `cdn-origin`; `generations` | | 86; 97; 97; 95 |

\* These met the playback limits, but failed an earlier audit of the replicas' space. In all trials of `library` and its variants that fill 16 TB, the replicas took 55% of the stored bytes, where a real disk allows 52%.

## Emulated hard disks

```sh
export VODSTORE_SET='cluster: {admission_reserve: 0}'
vodstore bench scenarios/hard-disk-library.yaml --viewers-per-disk 137 --seed 8101 --cluster-dir /dev/shm/library
vodstore bench scenarios/hard-disk-library.yaml --viewers-per-disk 93 --seed 8101 --cluster-dir /dev/shm/no-replicas --policy full,no-replicas
```

The 24 disks have 10.2 ms of positioning, 196 MB/s and 1% × 400 ms hiccups. Opening a file costs one positioning, but storage nodes keep their files open. The catalog is [a sample](../scenarios/README.md#the-library-scenarios) of 40 million ladders
with Zipf 0.8 popularity and a week of noisy view counts, and replicas get 5% of the stored bytes. Players seek, switch renditions, leave early and send each request to any of 12 gateways.
There are 23 MB of memory for each viewer. Bytes are scaled by 1/1,000.

Each trial ran once, on 6 or 8 cores of a 32-core AMD EPYC machine, and measured 75 s after its warm-up. Cells give the playing viewers for each disk at the highest load that passed, one figure for each seed.
A `+` marks a lower bound: no higher load has a valid trial, and the disks were 93 to 99% busy unless stated. Only seed 1 was used for tuning. [The journal](library-results.md) lists every trial.
Gains are ratios of the means, so most compare two lower bounds. Predictions are from `3b1c659`.

| Scenario | With replicas | Without | Gain | Target | `vodstore plan`: with; without | Commit, seeds |
| --- | --- | --- | --- | --- | --- | --- |
| `hard-disk-library` | 137+, 139+, 137+ | 92+, 94+; the third seed **failed** at 97 | 1.48 | 1.5, **missed** | 133; 92 | `754e305`, 8101-8103 |
| `library-zipf`: Zipf 0.6 | 123 | 92+ | 1.34 | | 121; 90 | `754e305`, 8101 |
| `library-hiccups`: hiccups in proportion to busy time | 123+ | 97+ | 1.27 | | 123; 89 | `754e305`, 1; without: `c93cd3e`, 9101 |
| `library-no-history`: no view counts | 109+ | As in the first row | 1.17 | 1.2, **missed** | 109; 91 | `c93cd3e`, 9101 |
| `library-climb`: also, players climb from 0.4 to 6 Mbit/s | 137+ | 102+ | 1.346 | 1.35, **missed** | 129; 96 | `c93cd3e`, 9101 |
| `library-clips`: also, videos last one minute | 94+, 92% busy | 64 | 1.49 | 1.35 | 100; 59 | `754e305`, 9101; without: `c93cd3e` |

In the first row, replicas reduce the disk operations for each played segment from 1.83 to 0.81. The following variants all have replicas, and their gain is over that row without them.

| Variant | Viewers for each disk | Gain | `vodstore plan` | Commit, seeds |
| --- | --- | --- | --- | --- |
| `library-flash`: 650 GB of flash in each server, or 1.5% of the source bytes | 202+, 203+, 203+ | 2.18 | 201 | `754e305`, 8101-8103 |
| The same with 100 GB, or 0.23% | 161+ | 1.73 | 170 | `754e305`, 1 |
| No flash, and 15% of the stored bytes for replicas | 143+; it met the playback limits, but failed a defective audit of flash | 1.54 | 147 | Near `c93cd3e`, 1 |

350,000 viewers on 1,800 disks need 194 for each disk. On 24 disks `library-flash` carries that load, but **misses its target gain of 2.2**.

`e68524d`, which closed its files, carried 82 to 85 viewers without replicas. Over that, the gain is 1.65 with replicas and 2.43 with flash too; the two builds were not alternated.
**Most of the rise since that commit is that files stay open, so the emulated charge for opens no longer applies.** On a real file system that is [usually no gain](cold-opens.md) over its preload of the inodes.

### Faults, overload and latency

The target is smooth playback through each fault at 90% of the capacity. **A rolling restart misses it.** The premiere and the trial with 10 MB ran at only 80%.

| Scenario, one run each | Viewers for each disk | Result | Commit |
| --- | --- | --- | --- |
| `hard-disk-library`, three seeds | 137-139 | Met; p99 start 0.49 to 0.51 s, p99 seek 0.40 to 0.41 s | `754e305` |
| The same with 10 MB for each viewer, one seed | 110 | Met; p99 start 0.55 s | `e68524d` |
| `library-faults`: a paused server, a slow disk, a lost gateway, and a rolling restart of all storage nodes | 113; 120 | Met; p99 start 0.48 to 0.61 s at 113 | Near `04c8cf5` |
| The same at about 90% of the capacity | 122 | **Missed**: the restart refuses 38 of 2,426 starts; no stall | Near `04c8cf5` |
| One of 24 servers is killed for 90 s | 122 | Met, without a stall or refusal | Near `04c8cf5` |
| All 12 gateways are killed for 1 s | 113 | **6 viewers stall**, for 4.8 s in all, each with at most 3.6 s buffered; 8 starts are refused | Near `04c8cf5` |
| `library-overload`: a surge of 2.3 times the arrivals, and a pause | 140 admitted | No stall | Near `04c8cf5` |
| The same without replicas | 81 admitted | Stall limits met; 1 viewer stalls | `e68524d` |
| `library-premiere`, with a paused server | 112 | Met; p99 start 0.48 s | `e68524d` |
| `hard-disk-ladder` for 30 minutes | 101 | Met, without a stall or refusal; p99 start 0.36 s | `e68524d` |
| The same | 100 offered | **Failed**, and invalid because other jobs took its cores: 589 refusals, 145 stalled viewers. Memory and descriptors did not grow | `28faa57` |

### Measured on earlier commits

These variants of `hard-disk` ran during the [development of v0.5.0](hard-disk-results.md), except for the gateway restarts, which `99bf2ca` recorded.

| Variant | Viewers for each disk | Result |
| --- | --- | --- |
| `--policy least-loaded`, the best conventional policy | 22 | p99 start 0.95 s |
| `--policy least-loaded,windows`: windows bring most of the gain | 134 | p99 start 1.0 s |
| `--policy full,no-windows` | 30 | p99 start 0.30 s |
| `--seek-ms 0`: the order of operations saves nothing | 136+ | p99 start 0.23-0.27 s |
| 8 disks in each of 12 servers | 132+ | p99 start 0.26 s |
| `hard-disk-kill-four`: 4 of 24 servers, long films | 103 | Met; at 112, 5% of the starts are refused |
| A 10-minute upload every 2 s, and 8 downloads | 120 | Met; upload p99 6.8 s |
| 8 gateways restart in turn | 120 | Met; no stall |
| All 8 are killed, and restart after 1 s | 120 | **14 of 5,700 viewers stall**, for 13 s in all, and 141 starts are refused |

## Admission

Each row is `vodstore bench scenarios/NAME.yaml --seed N` with emulated disks. The default reserve ran at `c9cde9c` or `64188b4`, with several trials sharing 10 cores. The runs without a reserve
are from `4fb5415` to `3cf7195`, on an 8-core VM. Ranges are over three seeds, and single figures are from one run. Viewers and stall ratios are those while a server is paused, where the scenario pauses one. P4 allows 1%.

| Scenario | Default: viewers | Stall ratio | No reserve: viewers | Stall ratio |
| --- | --- | --- | --- | --- |
| `overload-hard-disk`: a surge fills 13 disks, for 20 minutes | 2,803 | 0 | 3,183-3,217 | at most 0.0001% |
| `overload-seek-burst`: half of the viewers seek at once | 2,739 | 0.003% | 3,110-3,159 | 0.010-0.013% |
| `overload-viewer-pause`: 30% pause for 90 s | 2,803 | 0 | 3,116-3,154 | at most 0.0007% |
| A seek every minute, from the start | | | 2,260-2,369 | at most 0.0006% |
| A rendition switch every 20 s, from the start | | | 1,142-1,177 | under 0.0001% |
| `overload-frequent-seeks`: the first 4 minutes after that change | 2,234 | 0.001% | 2,493-2,566 | 0.34-0.49% |
| `overload-frequent-switches`: that change | 1,008-1,015 | 0 | 1,254, in 12 minutes | **6.3%** |
| `overload-rate-limited` | 2,166 | 0 | 2,061-2,137, in 6 minutes | 0 |
| `overload-gateway`, on two saturated cores | 779 | 0 | 561, near `04c8cf5` | 0.0006% |
| `overload`; `overload-films`; `overload-episode` | 1,233; 395; 79 | 0 | | |
| `overload-crowd-disperses`: caches hold a twentieth of the episode, so **92% of the starts are refused** | 473-486 | 0 | | |

In `test/repro/rotating_pause.py`, about 600 viewers had no stall with the default reserve: three runs with another server paused every 4 s, and three with every 15 s.

## Real segments on capped disks

These trials use no injection. They ran on 24 one-core VMs whose disks were capped at 40 operations and 100 MiB a second. Six more VMs ran the players and the gateways,
without a cache, and each viewer kept its gateway. Reads are from `/proc/diskstats`.

`scenarios/library-capped-disks.yaml` has 130 equally popular ladders, and no view counts. This release alternated with v0.5.0, once for each load.

| Playing viewers for each disk | Reads a second in v0.5.0 | With read replicas | Commit |
| --- | --- | --- | --- |
| 48-49 | 21.2 | 19.2 | `86dacd0` |
| 62 | 23.6 | 21.1 | `86dacd0` |
| 79 | 37.6 | 27.3 | `11ad9b8` |

Both met the limits after their warm-up. At 79 the gateways' links were saturated, so no higher load was tried. Most of the gain there is not from replicas: v0.5.0 shortens its windows on a slow network.

For single files (`scenarios/capped-disks.yaml`), v0.5.0 carried 84 to 94 viewers for each disk. MinIO 2025-01-20 with 8+4 coding and one object for each segment (`go run ./test/objectstore`)
missed the limits at 2, [probably because of its metadata reads](hard-disk-results.md). One operation for each fragment allows 20.

## Many machines

These runs play ladders from one emulated disk and 650 GB of flash in each server, with default settings, scaled bytes and a premiere for a seventh of the viewers. Each request goes to any gateway.
In turn, one of the premiere's servers pauses, a machine loses power, a gateway and the leading controller are killed, one of 20 zones restarts, and a metadata leader is killed. `test/scale/machines.py` runs them.
Their small catalog saves manifest reads, which are about 2% of the disk time. The VMs' traffic passes through tunnels, and their processors differ by up to a factor of 2.

| Scenario, one run each | Servers; gateways | Peak viewers; for each disk | Worst p99 start of the admitted | Refused starts | Stalled viewers | Limits |
| --- | --- | --- | --- | --- | --- | --- |
| `library-peak-eighth`, `1a7295e2` | 225; 12 | 43,600; 194 | 0.76 s | 0 | 0 | Met, but with replicas of 63% of the library, where 55% fit |
| `library-full-peak`, `2d654ea3` | 1,800; 100 | 324,000; 180 | over 14 s | 4.5% | 11.8% | **Missed** |

**The full peak is not demonstrated.** In that run, 41 of the 203 VMs lost over a quarter of their CPU time to their hosts, and the load generators ran out of descriptors. The disks were 61% busy. The [journal](peak-on-machines.md) has the evidence.

## Servers that charge for each fragment

These scenarios measure load balance. Efficiency is the delivered segments over the fleet's read rate. The first row is from `3b1c659`, and the others from v0.5.0.

| Scenario | Efficiency | p99 start, s |
| --- | --- | --- |
| `unequal --load 0.96`, seeds 8101 to 8103. Beside it, `55c58ab` refused 39 to 54% of the starts, at 0.93 to 0.95 | 0.980, 0.964, 0.965 | 0.27-0.31 |
| `premiere`; `crowd`, which is unannounced | 0.88; 0.87 | 0.14; 0.20 |
| `two-class --load 0.84`; `mixed --load 0.88`, whose players are paced | 0.86; 0.79 | 0.11; 0.23 |
| `overload`, during the pause, without a stall | 0.98 | refused |

## CPU and transfer speed

```sh
micromamba create -y -p ./peers -c conda-forge minio-server seaweedfs   # nginx, curl and iproute2 come from Debian
PATH=$PWD/peers/bin:$PATH go run ./test/peers --duration 3s                # also: uploads, operations, viewers
```

These are three runs each on a 32-vCPU AMD EPYC machine, over loopback and from the page cache. The servers share 12 cores, and every byte is compared. vodstore is `d86ddc6`.
MinIO 2025-01-20 uses 8+4 coding, SeaweedFS 4.18 uses 10+4, and nginx 1.22 has none. The peers do not encrypt. They ran at other times, between which the same build varies by up to 25%.

| | vodstore | `--plaintext-reads` | MinIO | SeaweedFS | nginx |
| --- | --- | --- | --- | --- | --- |
| 2.5 MB segments, CPU s/GB | 2.32-2.63 | 1.48-1.62 | 5.31-5.81 | 6.64-7.32 | 0.53-0.62 |
| The same with 4 servers killed | 2.31-2.73 | 1.47-1.65 | 4.99-6.13 | 16.5-18.6 | |
| The same from the cache | 0.64-0.72 | | | | 0.53-0.62 |
| 16 KiB segments, CPU ms each | 0.22-0.32 | 0.18-0.31 | 5.2-5.6 | 0.52-0.55 | 0.043-0.047 |
| One synthetic upload, MB/s | 1,123-1,256 | | 529-550 | | |
| Four uploads, MB/s | 1,377-1,438 | | 1,656-1,724 | | |

One gateway of 8 cores was offered 5,000 viewers (3,125 MB/s) with 300 ms reads and no cache, in three runs of `go run ./test/peers gateway --server-cores 14 --client-cores 18`.
A rate above the demand is a backlog being cleared.

| Protocol | MB/s | Segment latency | Cores | Memory, GB |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 3,124-3,434 | p99 0.32-1.3 s | 4.5-4.7 | 1.7-8.2 |
| HTTPS | 3,125-3,126 | p99 0.32-0.40 s | 5.7-6.4 | 1.7-1.8 |
| HTTP/2 | 2,538-3,139 | **median 1.9-2.9 s** | saturated | 3.0-4.5 |
| HTTP/1.1 with 2,500 viewers | 1,563-1,564 | p99 0.32 s | 2.0 | 0.9 |

Forwarding adds under 1% of traffic, and 0.4 to 1.7 ms of CPU time to a request (`--viewers 1600 --audiences forwarded,half`, three runs).
Offered 12,000 viewers without admission, 8 cores delivered 4.6 to 5.3 GB/s over HTTPS and 3.1 to 3.2 over HTTP/2, of which about 60% shared a read.

With TLS on both hops, a segment from a read replica takes 7.2 to 8.3 ms of all servers' CPU time at 2.5 MB, and 0.31 to 0.34 ms at 64 kB. nginx proxying nginx takes 5.9 to 6.5 and 0.18 to 0.23.
These are three runs of `go run ./test/peers replicas --server-cores 5 --client-cores 3` ([method](byte-path-baseline.md)).

## Catalog

Three members on 8-core VMs, 2.5 ms apart, held 40 million records in 16 shards, under 3,000 lookups and 100 uploads a second. Each had a 9.2 GB database and
25 to 31 GB resident, with `GOMEMLIMIT=28GiB`. No call failed in this one run.

```sh
go test ./test/metadata -run '^$' -bench 'Catalog$' -benchtime 1x -timeout 1h -records 40000000 -credentials "$PWD/creds" -steady 80s
```

| | Steady | Full scan | One node's videos | Backup | Member restarted | Member killed |
| --- | --- | --- | --- | --- | --- | --- |
| Duration, s | 80 | 118 | 2.8 | 93 | 137 | 182 |
| Lookup p99; maximum, ms | 15; 113 | 24; 197 | 31; 60 | 24; 138 | 132; 468 | 28; 698 |

## Catalog rebuild

Eight cores of a busy AMD EPYC machine ran `9a11d75`: the controller, three members and the marker stores of 90 storage nodes, which had no fragment files. At 2 million videos each has the 267,000 markers of a production node.
Every record was compared afterwards.

```sh
GOMEMLIMIT=15GiB go test ./test/metadata -run '^$' -bench Rebuild -benchtime 1x -timeout 30m -records 2000000 -shards 4
```

| 2,000,000 videos in 4 shards | Without a backup | After a backup is loaded |
| --- | --- | --- |
| Two runs | 60.6-68.5 s | 40.9-42.2 s |

Twenty times that gives **20 to 23 minutes for 40 million videos**, or 14 after a backup is loaded. That size was not run. On 4 cores that other jobs also used, 2 million took 155 and 148 s.

## Other figures

Except for the rebuild, these ran on a busy 32-vCPU AMD EPYC machine.

| Measurement | Result | Command |
| --- | --- | --- |
| Rebuild on 48 emulated hard disks with 106 viewers each; first 120 s, two runs | 1.7-1.9 MB/s a disk, or 48-56 minutes for 10 TB on 1,800 disks | `vodstore bench scenarios/hard-disk-rebuild.yaml` |
| Controller with 1,800 simulated nodes and 300,000 active videos, one run on 4 cores shared with those nodes and etcd | 1.9 cores, 2.0 GB; admission budgets resume 22 s after a failover begins | `go test ./internal/controller -run '^$' -bench 'ControlPlane$'` |
| One pass of the replica planner over 40 million synthetic videos, one run | 19 CPU minutes, 2.0 GB | `go test ./internal/controller/replicas -run '^$' -bench SyntheticPass -benchtime 1x -timeout 1h -catalog-size 40000000` |
| Capacity gain in a simulated week | 1.30 times with 3.6 GB of memory, 1.86 with 100 GB of flash | `go test ./internal/storage/rangecache -run '^$' -bench Week -timeout 1h` |
| Indexing 270,000 files at a storage node's start, directory cached | 0.85 s | `go test ./internal/storage/fragmentstore -run '^$' -bench Open` |
| Remuxing on 2 cores, MB/s | MP4 1,310-1,440, Matroska 900-940, MPEG-TS 2,700-3,010 (170-190 with a repair) | `MEDIA_FILE=film.mp4 go test ./internal/format/media -run '^$' -bench RemuxFile -cpu 2` |
