# Real sizes on a block device

**Problem.** `test/bench/real_size.py` gave 1.24 times the viewers of v0.7.0, with stalls ([the bug](bugs/real_size_overload.md)). Its 12 disks take 50 ms for a seek and read 49 MB/s.
Each trial below ran once, for 90 s, on 5 cores that also compiled at a low priority, with 50 videos and, unless stated, seed 9504. Temporary logs recorded each request that reached a device, and each operation of a node.

## Where the time went

Milliseconds of one disk for each played segment, from the devices' counts and the nodes' logs, at 42 offered viewers for each disk. The **limit** is the transfer of the played bytes without any cache: 50 ms, or 80 viewers.

| Build | Transfer | Seeks that the node planned | Other seeks | Idle | Playing | Admitted starts: p50 of all; p99 | Stalled viewers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| v0.7.0 | 82 | 61 together | | 5 | 27.0 | 1.3 s; 2.1 s | 0 |
| `bf122835` | 73 | 22 | **23** | 7 | 32.0 | 2.2 s; **5.1 s** | **22 of 892** |
| Both fixes | 52 | 26 | 6 | 20 | 38.8 | 0.03 s; 0.9 s | 0 |

- **Every node ran 8 channels throughout a second trial of that code.** A read took 1.7 s on average, of which it needed 0.3 s. The nodes fitted 400 to 1,400 ms of positioning, and 8 of 12 at times no transfer rate.
  Windows therefore took all memory, and left none to the cache. Replicas were placed by those speeds, and the nodes' utilizations ranged from 0.37 to 0.97.
- **The devices counted twice the nodes' operations.** `filefrag` showed 5 to 16 extents in each large replica, and one in each fragment file.

## Recognizing a serial disk

The detector compared the mean time of reads that start alone with that of concurrent ones, both capped at 200 ms. A window of 8 MB takes 210 ms alone, so the ratio could not reach 2.
On a disk of full speed, by calculation, windows of 14 MB take 80 ms alone, and the ratio is at most 2.5.

| Change | Reason |
| --- | --- |
| Times are divided by 1 + size / 2 MiB, and capped for each running read. | The sizes of manifests, windows and the scrub's reads differ a thousandfold. |
| A disk whose single reads mostly take over 4 ms counts as serial at once. It runs up to 4 operations until 16 concurrent reads decide, and again each hour. | Admission counted on 8 times the capacity until a backlog had formed. The old verdict was also never tested again. |
| On a serial disk, a read's time begins when the previous one ends. When a disk becomes serial, its model restarts from the last 64 such times. | The model stays right during a test, and forgets the waits before it. |

The nodes now fit 45 to 54 ms and 41 to 44 MB/s. **Cost:** an array of hard disks is planned as one disk until its first backlog. During a test, an urgent read may wait for three more operations.

## Replicas in one piece

An arena's allocation had to be contiguous on the disk and lie in one slab of 1/64 of the disk, here 38 MB. A larger replica became an ordinary file. The arena had left too little space for its preallocation,
so each writeback of 2 MB got an extent of its own. On a disk of 16 TB the slabs are large enough, but ext4 interrupts its free space about every 2 GB.

- An allocation is now contiguous in its slab, and has the fewest pieces on the disk: at most one more for each 16 MiB. The entry's name has not changed. An older release removes such a replica at its start.
- A slab has at least a quarter of the disk or 1 GiB.
- The arena shrinks before an ordinary file is preallocated, instead of during its writes.

The pieces now have about 28 MB, because ext4 had left gaps of that size between the fragment files.

## The disk waited for copies

After a direct read, the only channel copied the window out of its huge pages and into the cache: 4.0 ms for a mean of 5 MB, and 1.2 ms more to allocate its buffers. That is 3% here, and by calculation
13% on a disk of full speed. The emulation hides it, because it charges only what exceeds the injected time. Both copies now run beside the next operation. The allocation still precedes the read.

In two consecutive trials at 50 offered viewers, the nodes' fitted rates rose from about 42 to 44 MB/s. The viewers rose from 39.4 to 42.8, but the second build had other changes, and its replicas had followed one more trial.

## Admission priced cached audio as video

With those fixes, admission refused a quarter of the starts while the disks were 78% busy. It forecast twice the present load for the time when viewers would have dispersed, although they had.
The forecast multiplies all requests by the cost of a miss. The nodes' own caches held nearly all audio, so the misses were video, which costs about 17 times as much.

| Option | Verdict |
| --- | --- |
| Weight the misses by size | The hit ratio of flash and assigned memory counts objects, and would discount the audio again. Not built. |
| One correction for the fleet | A new premiere, whose audio still misses, would be forecast 40% too low. Not built. |
| **Gateways report each video's video misses less its audio misses** | Chosen. The planner adds the cached audio to the misses at a fifth of the cost, as far as the video has hits, and as far as flash and assigned memory do not explain them. |

The forecast fell from 2.0 to 1.4 times the present load, and its reserve from about 7% of the capacity to nothing. Those trials had different seeds. A report has the figure for its first 256 videos, and an older gateway's counts as 0.

## CPU time

`perf` put 30% of the storage nodes' samples in the garbage collector, 19% in copies and 9% in encryption. A node allowed 8 MiB of garbage, which is two windows, or 1% of a larger heap. It now allows a sixteenth of its live heap, up to 256 MiB.
With that and the other changes between two builds, the nodes used 0.67 cores for 42.8 viewers a disk, instead of 0.83 for 39.4. **Cost:** up to 256 MiB on a node.

The gateways' profile had no such waste: 13% copies, 12% decryption, and most of the rest in the kernel. [Its roofline](tls-records.md) is unchanged, and `test/peers replicas` was not run again.

## Results

```sh
sudo test/bench/real_size.py --bench ./vodstore --videos 50 --seed 9612 ./vodstore-v0.7.0=50 ./vodstore=50
```

The nodes' memory grows with the offered load, so only trials of one load compare. At 42, the new build has too few arrivals to fill its disks. Seeds 9613 and 9614 ran the script itself, and the others its functions, on disks that outlasted each build.

| Seed | Offered | Build | Playing | Busy | Seeks; MB; ms for each played segment | Refused | p99 start of the admitted | Stalled viewers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9504 | 42 | v0.7.0 | 27.5 | 0.97 | 1.17; 4.07; 141 | 171 of 627 late | | |
| | | The first two fixes | 38.8 | 0.81 | 0.63; 2.54; 83 | 52 of 627 | 0.9 s | 0 |
| 9611 | 50 | v0.7.0 | 21.1 | 0.79 | 1.16; 4.47; 149 | 435 of 729 late | | |
| | | All fixes | **46.0** | 0.80 | 0.54; 2.08; 70 | 0 of 729 | 0.5 s | 0 |
| 9612 | 50 | v0.7.0 | 30.3 | 0.98 | 1.02; 3.83; 129 | 281 of 678 | 2.4 s | 1 |
| | | `23034706` | **47.9** | 0.86 | 0.55; 2.17; 72 | 26 of 678 | 0.6 s | 0 |
| 9613 | 50 | v0.7.0 | 28.4 | 0.95 | 1.03; 4.04; 134 | 391 of 749 | 2.3 s | 1 |
| | | `108f6c6c` | **44.4** | 0.83 | 0.55; 2.30; 74 | 117 of 749 | 0.9 s | 0 |
| 9614, 60 videos | 46 | `108f6c6c` on a new cluster | **31.2** | 0.92 | 1.04; 3.20; 118 | 356 of 697 | 1.3 s | 0 |

Seed 9611 shared its cores with another scenario, at a scheduling lag of 12 to 15 ms. That may explain v0.7.0's idle disks, so its ratio of 2.2 does not count. One more trial of the new build, on saturated cores
with a lag of 92 ms, played 29.2 without a stall, and is void.

**The new cluster is a miss,** which was [traced later](bugs/new_cluster_loses_capacity.md). It had no earlier trial, and so no measured shares of the renditions. It reached 45 viewers a disk in the warm-up, and then fell to 27, while the background operations rose from
about 7 to up to 140 a second and replicas served 74% of the objects. Probably admission [lent disk time](replica-build-rate.md) to replace replicas that the prior had ranked wrongly. That was not traced, the trial ended
before any gain could show, and v0.7.0 did not run on that data. An earlier build without lending played 39.4 on replicas that the prior had ranked.

Much of the gain is memory that shorter windows leave to the cache, which serves a quarter to two fifths of the bytes. This catalog is only 2.5 times the nodes' memory. A library would gain less from that.

## What remains

| Obstacle | Measurement |
| --- | --- |
| Admission keeps the reserve, and a twelfth for a paused server. | It refuses from about 85% utilization on these 12 disks. |
| Players discard a quarter of what they fetch. | 12 ms of 69 |
| Without any history, the prior prefers a ladder's highest rung, which these players choose least. | With replicas built that way, 85% of the objects had one instead of 95%, and a segment took 94 ms instead of 83. |
| The script evicts every file from the page cache, so the health probe reads the disk every 2 s. | 600 of 6,600 seeks. v0.7.0 has about 350. |
| After a change point, a node can lack a transfer rate for about 2 s. | Seen on 1 of 12 nodes in one trial. Not fixed. |
