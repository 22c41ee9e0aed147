# Real sizes on a block device

**Problem.** `test/bench/real_size.py` gave 1.24 times the viewers of v0.7.0, with stalls ([the bug](bugs/real_size_overload.md)). Its 12 disks take 50 ms for a seek and read 49 MB/s.
Each trial below ran once, for 90 s, on 5 shared cores, with 50 videos and seed 9504. Temporary logs recorded each request that reached a device, and each operation of a node.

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
