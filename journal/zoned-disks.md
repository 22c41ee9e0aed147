# Zones on the emulated disk, and how to reach the outer ones

**Problem.** The simulation gains 23% from replicas on the outer cylinders. The emulated disk had one rate, and placed each file by a hash, which no product can influence.

## The drive

| Source | Outer | Middle | Inner | Inner over outer |
| --- | --- | --- | --- | --- |
| HGST HUH721212AL5200, 12 TB, 7,200 rpm: the output of FreeBSD's `diskinfo -ctv` in a public server log | 238.8 MB/s | 202.0 | 127.9 | **0.54** |
| [Hitachi Deskstar 7K500 specification](https://www.easymanua.ls/hitachi/hds725050kla360/manual?p=31), table 10, sustained reads in zones 0 and 29 | 64.8 | | 31.0 | 0.48 |
| The emulation at a mean of 196 MB/s | 254.5 | 204.6 | 137.5 | 0.54 |

The search found no data sheet of a 16 TB drive with an inner rate. The first source came without its address; it contains the text `inside:        102400 kbytes in   0.819735 sec`.

A cylinder's rate and capacity are proportional to its radius, so the rate at the fraction p of the addresses is the outer one times √(1 − p(1 − 0.54²)). In the middle that gives 0.80 of the outer rate,
against the measured 0.85. Reading the whole disk takes as long as without zones. Seek times still follow the distance in addresses, which slightly overstates them in the outer part.

## A file's position

| Option | Verdict |
| --- | --- |
| Replicas are outer by definition, or by a flag of the file | A gain that no file system need allow. |
| By directory | True only on XFS; see below. |
| **The address of the file's first extent, from FIEMAP** | Chosen. Seek order already used it on real disks. `cluster.fill` gives each node a real file system. |

A file that has not been opened for reading, or whose file system has no FIEMAP, lies at its hash. Later extents are ignored.
With real addresses the files also cover only the used part of the disk, which shortens seeks: that is a change of the emulation, not a gain.

## Keeping files in the low addresses

`test/bench/extent_placement.py` ran once on Linux 7.3, with sparse images of 1 TiB and files of 16 to 512 MiB. Fragments fill 62.5%, then replicas 30%. XFS has 15 allocation groups, as at 16 TB.
Cells give the share of the replicas' bytes in the outer third, and their percentages in each tenth of the addresses.

| Method | ext4 | XFS |
| --- | --- | --- |
| One directory, as today | **0%**: 0 0 0 0 0 0 21 32 32 14 | **0%**: 0 0 0 0 0 0 23 33 33 10 |
| Directories chosen by inode number | **0%**: 0 0 0 0 10 33 33 25 0 0 | 100%: 30 33 33 4 0 0 0 0 0 0; 1.00 extents a file |
| Placeholders reserve the outer third; one is deleted before each allocation | 89%: 33 32 24 0 0 0 0 0 6 4; 1.24 extents | 87%: 33 19 33 1 0 0 0 0 0 13; 1.00 extents |
| **Placeholders of 1 GiB, overwritten in place** | 100%: 33 33 33 1 0 0 0 0 0 0; 2.03 extents | 100%: 33 33 33 0 0 0 0 0 0 0; 1.01 extents |
| The same, reserved after the fragments were stored | Room for 0.2% of the disk | No room |
| `EXT4_IOC_MOVE_EXT` from a placeholder; only 0.1% of the disk was moved | 100%; 1.10 extents | Not supported |

After every method, deleting the replicas and placeholders let fragments fill the disk: 37.4% more on ext4, and 35.9% on XFS.

- **Today's order is the worst one.** Both file systems fill a new disk from the outside, so fragments take the fast zones and replicas the slow ones.
- **Placeholders work on both.** `storage format` can allocate all free space, keep the files whose extents are outer, and delete the rest. To yield space, delete the innermost one.
- **Deleting a placeholder before each allocation is the small change,** because a replica stays an ordinary file. Nothing guarantees the address: check it by FIEMAP and retry. Concurrent uploads, which were not tested, can take the gap.
- **Overwriting in place is exact,** but needs several replicas in a file, or one placeholder for each size.
- **A disk that is already filled has no outer space.** It must first rewrite the fragments that lie there, about half of its 10 TB.

An aged file system, and a scaled one whose files are a thousandth of these, may allocate differently.

## The arena

| Design | Verdict |
| --- | --- |
| Delete a placeholder before each allocation | 87 to 89% outer at best, and no order within that space. A concurrent upload takes the gap. |
| A placeholder for each replica, in size classes | The sizes are unknown at format time. |
| Ordinary files whose extents are exchanged with a placeholder's | `EXT4_IOC_MOVE_EXT` and reflinks on XFS are two mechanisms, and each removal must return the extents while readers have the file open. |
| Files that replicas share, with an index log | The log needs compaction and crash tests of its own. |
| **Preallocated slabs, and an empty file for each replica whose name has the offset** | Chosen. |

The directory is the index. A commit is still an fsync and a rename, and a start still reads only the directory. The free list is what FIEMAP reports of the slabs, less the entries, so
no stored state can disagree with another. Punching a hole gives space back on both file systems. There are 64 slabs to a disk, because a write locks its inode against reads on XFS.

The arena takes half of the disk. All of the free space would order the fragments too, but `df` would show a new disk as 95% full, for files that get 2% of the reads.

On sparse images of 16 TB, on a busy machine, the first replicas lay at 0.00 of the addresses and the first fragments at 0.50, on both file systems. The reservation took 128 s on ext4, which initializes
every block bitmap, and 0.05 s on XFS. `arena_test.go` finds the copies by searching the image, and so does not rely on FIEMAP.

**Order within the arena.** A hint from the controller would be a second ranking, and wrong for a replica whose reads memory or flash serves. The first fit from the outside follows the order of the build,
which is the controller's ranking, and the node corrects it by its own disk reads. A move reads and writes each byte of both replicas, and the distance of a whole disk saves 0.6 of a transfer. So a replica needs
about 70 complete reads to move by a fifth of the disk.

The sampled catalog cannot show that order: all of its videos have about the same reads, and its replicas cover 40 to 45% of the addresses. In the library, 80% of the reads go to 3% of the disk.

**Wrong guesses.** Slabs were numbered from 0, so the entries of a deleted arena matched its successor. Surplus slabs were removed, but XFS frees a removed file later, and the node saw 40% less space meanwhile.
One sync of the reservation took over 30 s on ext4, and the watchdog declared the disk hung.

**Not built: moving the fragments of a filled disk.** It would rewrite durable data for speed, and the freed space can be captured only by briefly allocating all that is free. Draining the node has the same result.

## Trials

`capacity-zones`, seed 9201, without admission, 75 s on 8 cores, once each. The first row is from [the baselines](capacity-baselines.md), with admission and at a lower load, so about 0.7 ms of its difference is seek order.

| Build | Playing | Disk ms | Busy | Fitted rate |
| --- | --- | --- | --- | --- |
| Replicas after the fragments | 157 | 21.4 | 0.84 | |
| Only the arena added | 199 | 19.5 | 0.97 | 225 to 247 MB/s |
| Also assigned memory of 24 GB, alternate replicas and [the other changes](switch-forecast.md) | 248 | 15.6 | 0.97 | 218 to 248 MB/s |

A first trial of the second row at 205 collapsed in its warm-up, with a scheduling lag of up to 0.6 s on an overloaded machine, and is discarded.

## The rules after v0.7.0

| Event | The arena |
| --- | --- |
| `vodstore storage format`, or a node's start | Takes the outermost free space, up to half of the disk, and leaves 5% of the disk free. It does so only if it can grow by 5% of the disk. For 16 TB that takes about 2 minutes on ext4, and under a second on XFS. |
| A new replica | Gives it the outermost range that fits. Without one, the replica is an ordinary file. |
| A replica is read much more than those outside it | Exchanges them in idle disk time, if the last week's reads would have repaid that twice. The counts begin anew at each start. |
| Under 2% of the disk is free outside it | Shrinks from the inside. If it is full, the innermost replicas are evicted, after those in ordinary files. |
| Power loss | Keeps every committed replica. It has no index that could be damaged. |

`df` counts the arena as used, even while it is empty. vodstore counts it as free, and `vodstore_storage_disk_arena_bytes` has its size.
