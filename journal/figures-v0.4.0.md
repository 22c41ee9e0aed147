# The measurements of v0.4.0

These are the three pages of figures that were released with v0.4.0 (`7cb0049`), with their comparisons against earlier commits. Page names, commands and scenario files refer to that commit.
Their disks charge for each fragment, so their efficiency measures load balance and is no physical limit ([hard-disk-workload.md](hard-disk-workload.md)).
[docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

## Playback benchmarks

On 48 unequal servers with hiccups and no cache, vodstore plays smoothly at **0.95 of the fleet's read capacity** (about 1,390
viewers; the worst of six seeds), twice what uniform reads reach and 2.5 to 2.8 times static ones. With a premiere and a paused server it passes at **0.88**, where every other
policy fails at 0.30.

scenarios.md defines the limits and the workloads. performance.md has CPU and memory costs,
and deployment.md the runs on many machines.

### Conditions

```sh
go build ./cmd/vodstore
GOMAXPROCS=2 ./vodstore bench scenarios/NAME.yaml --policy POLICY --load LOAD --seed SEED --temp-dir /dev/shm -o TRIAL.json
./vodstore bench merge *.json --plot capacity.svg
sed 's/servers: 48/servers: 24/; s/videos: 480/videos: 240/' scenarios/NAME.yaml > NAME-24.yaml   # other fleet sizes alike
```

- Commit `09e0428`, seeds 5101, 5102 and 5103, which were not used for tuning. Cells list the three seeds in order, or their range.
  Rows marked "one seed" ran 5101 only.
- Each AMD EPYC VM of 8 cores ran 4 trials at once, each a cluster of separate processes on loopback.
- Disks are injected service times, and segments are 8 KiB. Every byte was verified. The generator's p99 scheduling lag was at most
  19 ms, and 22 to 25 ms in three trials that are marked with †.
- Efficiency is delivered segments over the roofline. A seed's random arrivals make it differ from the nominal load by up to 3%.

### Capacity by policy

`unequal.yaml`: service times of 5 to 20 ms, 1% × 400 ms hiccups, Zipf 0.8. The roofline is 1,575 paced viewers. A seed's capacity
is its highest passing load below its lowest failing one.

!Capacity by policy

| Policy | Loads tried | Efficiency at capacity | p99 startup there | Lowest failing load |
| --- | --- | --- | --- | --- |
| `full` | 0.93, 0.96, 0.99 | 0.957, 0.989, 0.958 | 0.25-0.32 s | 0.99: 30, 30 and 2 refusals |
| `least-loaded` | 0.88, 0.96 | 0.940†, 0.913, 0.872 | 1.08-1.88 s | none, 0.96, 0.96 |
| `read-all` | 0.80, 0.88 | 0.790, 0.812, 0.791 | 0.75-0.92 s | 0.88 |
| `model` | 0.64, 0.72, 0.80 | 0.700, 0.726, 0.707 | 1.19-1.84 s | 0.80 |
| `uniform` | 0.35 to 0.51, in steps of 0.04 | 0.460, 0.493, 0.460 | 1.29-1.76 s | 0.51 |
| `static` | 0.30 to 0.45, in steps of 0.05 | 0.352, 0.393, 0.341 | 0.85-1.06 s | 0.40, 0.45, 0.40 |

Each trial draws a new placement, which decides the capacity of `uniform` and `static`. In steady traffic a good conventional policy is
within 10% of `full`, with starts over three times as slow.

Three more seeds (6101 to 6103) alternated with the baseline on an otherwise idle machine, under one load generator (`--executable`):

| `full` at | Loads tried | Efficiency at capacity | Lowest failing load |
| --- | --- | --- | --- |
| `cda7e4e` | 0.93, 0.96, 0.99 | 0.950, 0.982, 0.967 | 0.99, 0.99, none |
| `v0.1.0` (`55c58ab`) | 0.87, 0.90, 0.93 | 0.912, 0.925, 0.852 | none, 0.93, 0.90 |

`premiere.yaml`: 96 servers, an announced premiere with 80% of the load, and the fastest of its servers paused.

| Policy | Load | Result |
| --- | --- | --- |
| `full` | 0.87 | Passes at 0.894, 0.884, 0.882; no higher load was tried |
| `least-loaded` | 0.30 | Fails: 75 to 112 viewers stall |
| `read-all` | 0.30 | Fails: 141 to 157 |
| `model,pause-detection` | 0.30 | Fails: 35 to 91 |
| `uniform,pause-detection` | 0.30 | Fails: 139 to 169 |
| `static` | 0.30 | Fails: 247 to 257 |

### Targets

All figures are for `full`. No viewer stalled unless a row says so.

| Scenario | Target | Measured |
| --- | --- | --- |
| `unequal` | efficiency ≥ 0.90; twice `static` and `uniform` | 0.957; by seed 2.1, 2.0 and 2.1 times `uniform` (at least 1.9 within the load steps), and 2.7, 2.5 and 2.8 times `static` |
| `unequal` on 24 servers, load 0.92 | efficiency ≥ 0.90 | 0.911, 0.945, 0.907 |
| `unequal` on 96 servers, load 0.93 | the same | 0.936†, 1.042, 0.948. The second was working off a backlog from its warm-up, with shared reads, and **3 of its viewers stalled**, within the limits |
| `unequal --load 0.93 --duration 7m`, one seed | the short trials' result holds; no oscillating moves | 0.939, with 7 refusals, within the limits; 12 moves |
| `premiere`: 5.1 to 5.7 times its servers' rate | efficiency ≥ 0.85; twice every other policy | 0.882; p99 startup ≤ 0.28 s; 2.9 times the load that the others fail |
| `crowd`: unannounced, 5.1 to 5.9 times, one paused | no stalls; refusals end within 30 s | no refusals; 0.857, 0.844, 0.866; p99 startup ≤ 0.20 s |
| `crowd-cached`: 0.5% cache | no refusals | none; p99 startup ≤ 0.16 s |
| `premiere --policy full,no-extra-copies` with a 0.5% cache, one seed | the cache suffices alone | passes at 0.881 |
| `overload`: twice the roofline, a 5-minute pause | stall ratio < 0.1%; efficiency ≥ 0.80; normal starts 30 s after the load falls | 0; 0.924, 0.921, 0.922; no refusals, p99 ≤ 0.48 s |
| The same on 24 servers, with `players: [{buffer: 8s, no_cmcd: true}]` and `preroll: 15s` | the same | ≤ 0.0004%, from one viewer of one seed; 0.867, 0.863, 0.864; no refusals |
| `half-load --load 0.48 --duration 120s` | p99 startup and seek ≤ 250 ms | startup 0.13, 0.14, 0.24 s; seek 0.11, 0.12, 0.18 s |
| `fault-pause`, `-slow`, `-gateway`, `-controller`, `-metadata` at load 0.67, on 48 and 24 servers | the limits hold in the fault's window | all 30 pass without a refusal; worst p99 0.44† s |
| `fault-kill-four` at load 0.67, on 48 and 24 servers, and on 24 with `--duration 150s` | the same | all 9 pass without a refusal; worst p99 0.80 s |
| `fault-drain`, `fault-repair` at load 0.67 | the limits hold; half of the spare capacity is used | all 12 pass; 48 servers: drain 0.68-0.70, repair 0.66-0.68; 24 servers: 0.66-0.71 and 0.65-0.76 |
| All uncached trials | hedges ≤ 5% of reads | 0.9-3.5% (5.0-5.8% of the fewer reads with a cache) |
| All trials | stored ≤ 1.65 times uploaded | 1.55 at most |

### Other workloads

No viewer stalled, and no start was refused. Higher loads were not tried.

| Scenario | Load | Efficiency | p99 startup | Viewers |
| --- | --- | --- | --- | --- |
| `equal` | 0.93 | 0.942, 0.957, 0.935 | 0.23-0.28 s | 1,382-1,416 |
| `very-unequal` | 0.93 | 0.928, 0.962, 0.921 | 0.21-0.22 s | 885-917 |
| `two-class` | 0.84 | 0.837, 0.833, 0.846 | 0.11-0.36 s | 721-728 |
| `long-hiccups` | 0.93 | 0.946, 0.944, 0.925 | 0.05-0.06 s | 1,809-1,839 |
| `drift` | 0.92 | 0.916, 0.951, 0.898 | 0.31-0.42 s | 1,416-1,497 |
| `mixed` | 0.88 | 0.865, 0.886, 0.892 | 0.19-0.27 s | 1,202-1,245 |

### Soak

`vodstore bench scenarios/soak.yaml --seed 7702` on commit `389d063` and 2 cores: 2 hours of 24 servers at efficiency 0.68, with
full-length viewers, a 0.5% cache and an upload every minute.

No viewer stalled, and none of the 3,105 starts was refused. 964,258 segments were verified, the p99 startup was 0.21 s, and there were 64 moves.

| Largest resident memory in each half hour, MiB | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Gateway | 85 | 84 | 88 | 86 |
| Storage | 37 | 36 | 36 | 37 |
| Controller | 44 | 44 | 44 | 43 |
| Metadata | 70 | 71 | 71 | 71 |

### The model against measurements

`unequal.yaml`. The estimate of a server's mean service time, hiccups included, is off by 1 to 2% on the median server and by 3 to
12% on the worst of 48; the worst was above 10% in 1 of 57 trials.

| Policy, load | Measured P(segment latency > 2 s) | Bound |
| --- | --- | --- |
| `model`, 0.72 | 0, 0.001, **0.01** | 0.007, 0.01, 0.008 |
| `model`, 0.80 | 0.007, 0.01, 0.008 | 0.05, 0.1, 0.06 |
| `uniform`, 0.47 | 0.002, 0, 0 | 0.2, 0.006, 0.07 |

The bound assumes stable queues, and describes the long run: a 45 s trial can exceed it, as one does here. It does not hold for an overloaded or paused server.

| Policy | `vodstore plan` | Measured capacity | Worst error |
| --- | --- | --- | --- |
| `full` | 0.975 | 0.957-0.989 | 2% |
| `least-loaded` | 0.947 | 0.872-0.940 | 9% |
| `read-all` | 0.840 | 0.790-0.812 | 6% |
| `model` | 0.707 | 0.700-0.726 | 3% |
| `uniform` | 0.446 (0.41-0.49 by placement) | 0.460-0.493 | 10% |
| `static` | 0.407 (0.35-0.45) | 0.341-0.393 | 19% |

A measured capacity is a passing load, so it is up to one load step too low.

### Limits of these figures

- **The optimizer adds nothing measurable to `full` on `unequal`.** Alone it gives 1.5 times `uniform`, but feedback, deadline
  queues and extra copies reach the same capacity without it. Its placement matters on fleets like `two-class`; its prices have not
  mattered on any. [journal/mechanism-gains.md](mechanism-gains.md) has each mechanism's share.
- **Four dead servers nearly fill a small fleet.** The fastest four of 24 are a quarter of the capacity, so load 0.67 becomes 0.9, and
  repair is slow: 24 to 28 fragments in 145 s. Other seeds have failed the check of buffer loss there. On 16 servers, or with a few long films,
  buffers drain and viewers can stall: see [journal/outage-relief.md](outage-relief.md).
- A 45 s trial has 50 to 200 starts, so its p99 is close to its maximum and single trials near a limit go either way.
- With 48 servers and 480 videos, "one server per set" is a single server.

## CPU, memory and transfer speed

This page covers the cost of moving bytes. For streaming capacity under slow and failing servers, see
benchmarks.md.

### Against MinIO, SeaweedFS and nginx

```sh
micromamba create -y -p /tmp/peers -c conda-forge minio-server seaweedfs   # nginx, curl and iproute2 come from Debian
PATH=/tmp/peers/bin:$PATH go run ./test/peers --duration 3s                # about 5 minutes
```

Ranges cover three runs of commit `cda7e4e` with the other three systems, alternating with three of `v0.1.0`. Ratios compare figures of the same run.

| | vodstore | With `--plaintext-reads` | `v0.1.0`: TLS; plaintext | MinIO | SeaweedFS | nginx, no coding |
| --- | --- | --- | --- | --- | --- | --- |
| 2.5 MB segments, CPU s/GB | 2.28-2.56 | 1.30-1.40 | 2.82-3.01; 2.04-2.37 | 5.48-6.25 | 6.52-6.86 | 0.57-0.61 |
| The same, GB/s | 4.4-5.0 | 8.1-8.7 | 3.7-3.9; 4.6-5.2 | 1.9-2.1 | 1.3-1.5 | 17-20 |
| 16 KiB segments, CPU ms each | 0.21-0.22 | 0.18-0.24 | 0.38-0.39; 0.34-0.36 | 5.3-6.3 | 0.54-0.55 | 0.044-0.047 |
| Cache hits of 2.5 MB, CPU s/GB | 0.66-0.71 | | 0.64-0.68 | | | 0.57-0.61 |
| 4 servers killed, CPU s/GB | 2.36-2.60 | 1.49-1.50 | 2.95-3.12; 2.10-2.36 | 4.9-5.6 | 14.4-16.3 | |
| 1 server paused for 30 s, p99 | 13-28 ms | | | 30 s | 30 s | |
| One upload of synthetic segments, MB/s | 1,097-1,288 | | 406-651 | 527-535 | | |
| Four at once, MB/s | 1,099-1,206 | | 573-1,064 | 1,166-1,347 | | |

| Target | Result | |
| --- | --- | --- |
| Plaintext: at most 0.33 of the best peer's CPU per GB | 0.21-0.26 | Met |
| TLS: at most 0.6 of the best peer's plaintext figure | 0.36-0.45 | Met |
| 16 KiB: at most 0.5 of the best peer's CPU | 0.34-0.43 in plaintext; 0.37-0.40 with TLS | Met |
| Cache hits: at most 1.25 times nginx | 1.12, 1.16 and 1.246 | Met, in one run by less than the rounding error |
| 4 killed: at most 1.15 times the healthy CPU | 1.00-1.06 with TLS; 1.06, 1.09 and 1.154 in plaintext | Met with TLS; **missed** in one plaintext run, by less than the rounding error |
| 1 paused: p99 of at most 250 ms, no errors | 13-28 ms, no errors | Met |
| Uploads: at least twice MinIO's rate | 2.05-2.44 for one; 0.82-1.03 for four | Met for one synthetic upload here; **missed** for four, and for media files |

The machine's congestion control is BBR, whose pacing costs CPU. vodstore replaces it between its nodes and the peers
do not. With BBR, a plaintext read costs about a third more (recorded in `900d951`).

#### Uploads

`go run ./test/peers uploads` needs `ffmpeg`. It stores files of 250 MB: 4 on one connection, and 8 on four. MB/s, three runs of `cda7e4e`:

| | One upload | Times MinIO's rate, by run | Four uploads | Times MinIO's rate |
| --- | --- | --- | --- | --- |
| Synthetic segments | 987-1,194 | 1.95, 2.28, 2.31 | 1,126-1,272 | 0.95-1.15 |
| MPEG-TS | 977-1,059 | 2.04, 1.95, 2.05 | 1,009-1,188 | 0.85-1.04 |
| MP4, index first | 808-1,045 | 1.60, 1.88, 2.02 | 949-1,123 | 0.80-0.99 |
| MP4, index last | 581-691 | 1.25, 1.16, 1.34 | 837-954 | 0.71-0.86 |
| MinIO | 501-517 | | 1,104-1,184 | |

Every format **misses** the target of twice MinIO's rate in at least one of these runs. Four uploads always miss it, and twice would exceed
the disk: its rate with `fsync`, divided by 1.5, is 1,306-1,745 MB/s. vodstore uses 6.3-9.3 CPU s/GB and MinIO 5.9-7.2. SeaweedFS does not
encode on write.

#### Method

- **Hardware.** An otherwise idle 32-vCPU AMD EPYC virtual machine, with one virtual disk (ext4, 2.0-2.6 GB/s for
  concurrent sequential writes) and loopback only. All server processes share 12 cores, and the generator has 8 others
  (`--server-cores`, `--client-cores`). The run has its own network and PID namespaces, with no route out.
- **Systems.** vodstore with 12 storage nodes, 1 gateway, 3 metadata members and 2 controllers, and no cache unless
  stated. MinIO 2025-01-20, 8+4 on 12 processes, read through 8 of them. SeaweedFS 4.18, 10+4 on 14 volume servers with
  `GOMAXPROCS=1`, read without a filer. nginx 1.22 with `sendfile`. Clients use plain HTTP/1.1 and never address a
  failed process. Ceph is not measured.
- **Load.** 400 objects of 2.5 MB on 32 connections, and 2,048 of 16 KiB on 64, in a closed loop from the page cache.
  Each connection has its own objects, so no read is shared. The pause has Poisson arrivals at 100 a second, timed from
  the scheduled arrival. The data is new in each run, and every byte is compared.
- **CPU** is the user and system time of all server processes. GB is 10^9 bytes.

Real disks and network cards are not part of these figures.

### Memory

`go run ./test/peers viewers --all-audiences` uses default flags, so the cache's cap is 268 MB. 9,000 viewers request a
2.5 MB segment every 4 s, and 1,000 receive 32 KiB a second. That is 5.6 GB/s, and 9 of the 12 cores. After the first row, send
buffers are 512 KiB, so that the kernel cannot absorb the slow viewers' responses. Ranges cover three runs of `cda7e4e`, in which no request failed.

| Gateway with 10,000 viewers | Peak RSS, MB | Target: the cap plus 500 MB, 768 MB |
| --- | --- | --- |
| HTTP/1.1 | 667-672 | Met |
| With 512 KiB send buffers | 677-679 | Met |
| No viewer reads its response | 732, 771, 778 | **Missed** in two runs |
| HTTPS with HTTP/1.1 | 747, 775, 825 | **Missed** in two runs |
| HTTP/2, which delivers only 2.4-2.5 of the 5.6 GB/s, on 10 cores | 1,168-1,204 | **Missed** |

The objects in transit have limits that fall as connections rise, and the cache yields 51 MB to 10,000
connections, or 134 MB with HTTPS. A much smaller cache has less to yield, so allow that much more. With 10,000 connections a gateway
reads about 25 segments of 2.5 MB at a time, which serves them all only while a read takes under 10 ms; slower disks need more gateways.
Each viewer beyond 10,000 adds about 30 kB. Socket buffers are extra, and belong to the kernel.

| Idle storage process, the largest of 16, three runs | RSS, MB | Anonymous part | Target: 40 MB |
| --- | --- | --- | --- |
| After its start | 35.4-35.5 | 8.1-8.2 | Met |
| 10 s after the load | 38.8-39.1 | 11.3-12.0 | Met |

The rest is clean pages of the static executable, which all processes on a machine share. Their number depends on the page cache:
one run on another machine had 31 MB of them, and an RSS of 43.8 MB (recorded in `900d951`).

A gateway peaked at 124 MB while it stored a 4.9 GB MP4 film, and at 166 MB after the download (one run, recorded in `be9e317`).

### Other operations

`go run ./test/peers operations`, on 16 storage nodes. The second column has ten times the quantity in the row's name.
The ranges were recorded in `900d951`, and the single values in `be9e317`.

| Operation; three runs where a range is given | Usual size | Ten times |
| --- | --- | --- |
| `vodstore up` with 16 storage nodes | 1.0 s | 1.9 s |
| Upload of 250 MB: HTTP; Go client; CLI | 0.22-0.27; 0.23-0.25; 0.29-0.31 s | 2.0-2.1; 2.0; 2.1-2.6 s |
| Download of 250 MB: HTTP; Go client; CLI | 0.13-0.18; 0.19-0.24; 0.25-0.30 s | 1.1-1.6; 1.8-1.9; 2.0-2.6 s |
| A `Range` of 64 KiB in 250 MB | 3.1-3.9 ms | 3.1-4.1 ms |
| Start a stream of 2 hours, and fetch and parse its playlists | 9 ms | 54 ms |
| 500 uploads of 16 KiB, 32 at a time | 1.5-1.6 s | 9.2-9.6 s |
| List 500 videos: Go client; CLI | 15; 61 ms | 174; 335 ms |

One upload of 16 KiB takes 11-15 ms. The Go client and the CLI also compute the SHA-256 of each transfer, which limits their downloads.

Remuxing is measured in media.md, repair in maintenance.md, and
the start of a storage node with 270,000 files in storage.md.

### Runtime settings

Gateways and storage nodes tune the Go runtime themselves.

| Setting | Behavior | Override |
| --- | --- | --- |
| Processors | All of them within 50 ms (gateway) or 250 ms (storage) of 90% utilization; otherwise 1.25 times the peak use of the last 10 such intervals | `GOMAXPROCS` sets the maximum |
| Garbage between collections | A quarter of the memory that a collection scans, and at least 32 MiB (gateway) or 8 MiB (storage), up to 4 times the live heap | `GOGC` or `GOMEMLIMIT` turns this row and the next two off |
| Gateway's soft memory limit | `--cache-bytes` plus 400 MiB, or the live data if that is more | |
| Free memory | Returned after 3 s below 0.1 cores | |
| Heap profile of a storage node | Off | `GODEBUG=memprofilerate=524288` |
| Congestion control between nodes | The host's, but Reno in place of BBR. Viewers' connections keep the host's. | `congctl bbr` on the route, for a link that loses packets |

A read from the page cache is cheapest on a file system with `RWF_NOWAIT`, such as ext4, and on Linux 6.5 or later. On
tmpfs every read goes through the disk queue. An idle local cluster uses 0.21-0.26 cores, most of it for the metadata
members' heartbeats.

## Deployment at scale

operations.md has the procedures. This page has what was measured on 243 machines and on one, the
hardware that 12 PB needs, and the limits beyond that.

### The stand-in

| Role | Machines | Processes | CPU of the median and the busiest machine at the peak | Memory of a process |
| --- | --- | --- | --- | --- |
| Storage | 100 x 4 cores | 1,800; each machine is a zone | 70%, 90% | 43 MB at most in the sample |
| Gateway | 100 x 3 cores | 100 | 62%, 79% | 160 MB |
| Metadata | 5 x 4 cores | 5 members, 4 shards | 41%, 68% | 480 MB |
| Controller | 2 x 4 cores | 2 | 71% on the leader | 1.1 GB |
| Load generator | 36 x 2 cores | 36 | 75% on the one sampled | 900 MB |

They are cloud VMs with a 2 ms round trip, whose processors differ by up to a factor of 2. Their network is a
user-space tunnel, which with the host takes most of the CPU above: vodstore itself used 0.5 core on a gateway and 0.9
on a storage machine. Disks are injected service times (8 channels, 5 to 21 ms, 1% x 400 ms hiccups). The catalog is
100,000 videos of 10 minutes with 1 KiB segments, so these runs measure requests and not bytes. Every byte was verified.

Unless stated, figures are from commit `13a08e0` and seed 1, and each is **one run**. Repeated runs used fewer machines.
scenarios.md has the commands.

### Full peak

`scenarios/full-peak.yaml`: 300,000 viewers, joined by a premiere of 50,000 over ten minutes that needs 14 times what its 12
servers can serve. The peak is 76% of the roofline, and the cache is off. Every window meets the smooth-stream limits.

| Window | Viewers | p99 startup | Refused starts | Stalled viewers |
| --- | --- | --- | --- | --- |
| The whole 12 minutes; 58.9 million segments | 325,215 | 0.87 s | 227 of 410,362 | 2 |
| The premiere's audience | 50,000 at the end | 0.89 s | 124 of 50,000 | 0 |
| One of the premiere's servers paused for 2 minutes | 315,336 | 0.78 s | 0 | 0 |
| A storage machine (18 nodes) cut off and without power for 104 s, from 12 s before the window | 325,081 | 0.92 s | 0 | 1 |
| A gateway killed | 335,464 | 0.88 s | 0 | 0 |
| The leading controller killed | 345,142 | 1.03 s | 124 | 1 |
| The last minute; efficiency 0.762 | 350,149 | 1.00 s | 0 | 0 |

`scenarios/full-peak-short.yaml` is the same peak with a 90 s ramp and no faults:

| Policy | p99 startup | Stalled viewers | Fragment reads per segment | Limits |
| --- | --- | --- | --- | --- |
| `least-loaded`, no cache, on the optimizer's placement | 3.6 s | 5,889, all within 2 minutes | 7.1 | Missed |
| `full`, 0.5% cache, with the extra copies of the run above | 0.64 s | 0 | 6.2 | Met |

### Noise between runs

`scenarios/peak-eighth.yaml` has the same 1,800 servers, catalog, load and four faults, with one channel per server and 43,900 viewers. It ran three
times with seed 61 on 86 machines of 177 cores, with 36 storage nodes or 4 gateways on each 2 cores. The median machine was at 87% CPU, and the busiest
gateway machines at 100%. The commit is `805f291`; the third run's gateways were `ece124b`.

| Run | Peak efficiency | p99 startup: whole run; worst window | Refused of 21,402 starts | Stalled viewers | Limits |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.765 | 0.49 s; 0.57 s | 7 | 0 | Met |
| 2 | 0.765 | 0.47 s; 0.73 s | 27 | 0 | Met |
| 3 | 0.766 | 0.51 s; **7.4 s** | 12 | 26 | **Missed** while the controller was killed |

The likely cause of the miss is that a gateway without a controller probed all 1,800 nodes for each node list. It no longer does. The run has been repeated only on one machine, where the slowest start within 15 s of the kill took 1.6 s with idle CPU, and 3.1 to 8 s without.

### Scaling

`scenarios/scaling-*.yaml`, with single-channel servers, at load 0.92. No higher load was tried.

| Servers | Viewers | Efficiency | p99 startup, seek | Refused starts | Stalled viewers |
| --- | --- | --- | --- | --- | --- |
| 108 | 2,980 | 0.902 | 0.29 s, 0.22 s | 0 of 483 | 0 |
| 450 | 12,572 | 0.919 | 0.29 s, 0.27 s | 0 of 2,003 | 0 |
| 1,800 | 50,098 | 0.920 | 0.28 s, 0.26 s | 1 of 8,118 | 0 |

With `4e4147b` on one machine of 30 cores, 450 servers and 4,500 videos gave 0.915, a p99 startup of 0.27 s, and no refusal or stall (seed 71, one run).

The whole audience appears within seconds before the 60 s warm-up. At 1,800 servers, the copies of the hottest videos then took
about 40 s to catch up; meanwhile some segments took 20 s and 1,666 requests timed out, which the buffers covered.

### Control plane

| | Measured during the full peak, with 77,000 active videos |
| --- | --- |
| Planning step | 0.69 s on average, once a second |
| Leading controller | 1.6 to 1.9 cores, 1.1 GB |
| Failover after `SIGKILL` | 4.1 s; 4 to 5 s in the three repeated runs |
| Control calls, by CPU profile | About 4 cores in all: 0.6% of the fleet's cores, but 3% of the CPU that vodstore uses for 1 KiB segments |

maintenance.md has 300,000 active videos on simulated nodes, and
metadata.md the catalog of 40 million records.

### 1,800 servers on one machine

These runs used 22 cores of one AMD EPYC VM and 31 GB, for 1,800 storage processes, 24 gateways, 3 metadata members, 2 controllers and the load generators.
The commit is `f886e59`, the catalog has 25,000 videos, the seed is 61 and the scrub is off. The controllers, metadata members and gateways had a higher scheduling priority than the storage nodes.

```sh
vodstore up --storage-nodes 1800 --gateways 24 --port-count 2900 --cache-bytes 0 --allow-injection   # 29 and 34 s; 17,000 threads
```

`vodstore bench setup` then needs a `kernel.pid_max` above 32,768: with its extra channels, concurrent writes start about 19 threads in each storage node.

#### The four faults

`scenarios/peak-eighth.yaml`, in which 18 stopped processes stand for the machine without power. **The machine cannot carry that load**, so the later runs have fewer viewers, and servers of half the speed.

| Viewers; load | Idle CPU | p99 startup: whole run; controller killed; worst other window | Refused starts | Stalled viewers | Limits |
| --- | --- | --- | --- | --- | --- |
| 43,750; 0.76 | 3 to 7% | refused; 4.4 s; refused | 672 | 1,691 | **Missed** in every window |
| 21,875; 0.76 | 8 to 10% | 1.8 s; 2.3 s; 2.2 s | 0 | 0 | **Missed** in two windows |
| 21,875; 0.76 | 21% at first | 1.9 s; 1.9 s; 2.8 s | 0 | 1 | **Missed** in two windows, one without a fault |
| 11,000; 0.38 | 33 to 39% | 0.14 s; 0.68 s; 0.13 s | 0 | 0 | Met |

The first run began with all processes at one priority, and is the only one without extra copies from an earlier run. Its controller lacked CPU time: the first copies were done after 57 s of load, and the longest queue was short after 120 s.

#### Restarting all gateways

A gateway connects before it serves. That costs it 0.8 ms of CPU time for each storage node, and the node 0.65 ms (`go test -bench Handshake ./internal/credentials`).
Here the 24 gateways share 6 cores, **a quarter of a core each**, under 20,000 viewers at load 0.70. All get `SIGKILL` and start again at once, and the run ends 40 s later. The two versions ran alternately against the current storage nodes.

| Gateways | Segments flow at 90% of the earlier rate after | Stalled of about 21,400 viewers | Last late or refused start after | Dials per node |
| --- | --- | --- | --- | --- |
| v0.3.0 | 18; over 40; 25 s | 279; 10,410; 7,115 | 39; 40; 40 s | 1.15; 1.30; 1.25 |
| Current | 16; 18; 17 s | 101; 204; 153 | 36; 16; 17 s | 1.00; 1.00; 1.00 |

The current gateways delivered their first segments after 8 to 11 s, and those of v0.3.0 after 14 to 16 s. The floor is 6 s: 43,200 key exchanges and 24 process starts on 6 cores.
The current gateways refused 336, 0 and 1 starts, and those of v0.3.0 207 to 280. Starts are late until the viewers have refilled their buffers, so restart gateways one at a time where possible, and give each at least 2 cores.
`scenarios/restart-gateways.yaml` is a small version of this run.

### Hardware for 12 PB and 350,000 viewers

This is **calculated** from the figures above and in performance.md, for 5 Mbit/s: 219 GB/s, or 700,000
fragment reads/s of 312 kB.

| Role | Count | Each needs | Reason |
| --- | --- | --- | --- |
| Storage | 1,800 | 13 TB; 520 random reads/s of 312 kB; 2.5 Gbit/s; 2 cores; 2 GB | 12 PB x 1.5, plus 5% of extra copies, at 80% full. The mean load of 389 reads/s (122 MB/s) is then 75% of the roofline |
| Gateway | 100 | 12 cores; 25 Gbit/s in each direction; the cache plus 1 GB; spool space for its uploads | 2.2 GB/s each. The whole path costs 2.5 CPU s/GB with TLS inside the cluster, and HTTPS to viewers an estimated 0.8 more |
| Metadata | 5, with 16 shards | 8 cores; 48 GB; 50 GB of SSD | 19 to 27 GB of memory measured at 40 million records |
| Controller | 2 | 4 cores; 4 GB | Twice the measured use |

Spread the storage nodes over at least 4 zones, so that a zone's loss leaves 8 fragments and repair has a target. A cache of
0.5% of the catalog would be 60 TB on each gateway, so a cache in memory serves premieres and not the long tail.

### What limits ten times that

| Part | At 18,000 servers, 400 million videos and 3.5 million viewers | Remedy, not built |
| --- | --- | --- |
| Controller | One leader polls every node and plans every active video: about 15 cores and a plan every 5 to 10 s, extrapolated linearly | Independent cells, or polling and planning divided by shard |
| Connections | Every gateway connects to every storage node: 1,000 x 18,000 connections with less than one read a second each, so queue feedback is stale | Route each video to a subset of the gateways |
| Plan | Each gateway receives every server's entry each second, so the traffic grows 100 times | Send changes only |
| Metadata | Every member holds every shard: 320 GB of memory | Assign shards to groups of members; an external etcd for each shard allows that today |
| Repair | One leader schedules all copies | Divide repair by shard |

Ten independent clusters of the measured size, with video IDs hashed over them by the application, have
none of these limits.
