# Upload speed

**Problem.** The target is twice MinIO's rate for large files. One upload reached that, except for one run at 0.5; four reached 0.7. Only
synthetic files had been measured. The CLI took 5 to 15 s for 2.5 GB, against 2.2 s for a plain `PUT`.

## Roofline

| Limit | Upload MB/s |
| --- | --- |
| SHA-256 of one file, one core at 0.72-0.76 s/GB | 1,300-1,400 for one upload |
| The disk, divided by 1.5, as `test/peers uploads` prints it | 1,200-2,400, varying with the host |
| 12 cores at 6.6 s/GB | 1,800 |
| A file that must arrive before it is encoded: 1,900 MB/s into the spool, then the disk | About 850 |

In the same runs MinIO stores four files at 66-77% of the disk's limit, so **twice its rate is beyond the disk**.
A profile of four uploads, in s/GB of 6.6: AES 1.0 (both ends, 1.5 bytes each), SHA-256 0.87, page cache and writeback on the nodes 0.95, the
spool 0.7, copies in user space 0.56, loopback 0.9, the Go monitor thread 0.44.

## The slow first run

This virtual machine returns free 2 MiB blocks to its host, and the first touch of one costs about 3.5 s/GB. On a new machine all free memory is like that,
and an upload filled 2.5 bytes of page cache for each byte. MinIO showed no such run.
The cause was found by accident: the first disk probe wrote 2 MiB at a time, got such blocks, and reported a limit of 330-400 MB/s, below the uploads themselves.

A test program wrote and fsynced 1.5-3 GB in 48 files, on a shared machine; two to six runs each:

| Method | MB/s | CPU s/GB |
| --- | --- | --- |
| Buffered, 308 KiB writes, which get fragments of used memory | 2,107-2,981 | 0.42-0.54 |
| Buffered, 2 MiB writes, which get untouched memory | 891-1,094 | 3.6-4.4 |
| The same, evicting 4 MiB behind (**chosen**) | 2,560-2,564 | 0.39-0.41 |
| 308 KiB writes, evicting | 2,104-2,927 | 0.52-0.55 |
| Waiting for the writeback before the eviction, both sizes | 2,352-2,613 | 0.44-0.62 |
| `O_DIRECT`, 308 KiB, with or without `fallocate` | 1,635-2,427 | 0.29-0.41 |
| `O_DIRECT`, 1-4 MiB | 1,395-2,869 | 0.14-0.24 |

`O_DIRECT` was the expected winner. It is mostly slower here, and blocks are not aligned in their file. Eviction costs a disk read for a video that is played
right after its upload. The spool still takes new pages. The old version was the first to run on both new machines (444 and 478 MB/s, 11.9 s/GB), so the
new one's rate on a new machine is not measured.

## Where the time went

A trace of one 250 MB MP4 file with its index at the end, after the hash had been moved: received at 140 ms, hashed at 200, sent at 340, durable at 365,
committed at 372. Before, the hash and a verification pass both began later.

| Change | Effect by itself |
| --- | --- |
| Hash from the first byte, with the reads on another goroutine; verify a remux beside its encoding; close the spool after the response; evict | One MP4 upload 425-506 to 633-641 MB/s, one MPEG-TS upload 627-696 to 627-726. Measured together with the next two rows |
| Write the spool in whole chunks | Gateway 3.59-3.79 to 3.44-3.55 s/GB |
| Send blocks from the encoder's buffer | 3.44-3.55 to 3.24-3.48 s/GB |
| `fallocate` on the nodes | Nodes 2.78-3.04 to 2.66-2.94 s/GB: within the noise, so left out |
| Emit MPEG-TS during its scan; look for open GOPs after the samples are sent | One MPEG-TS upload 627-726 to 869-1,033 MB/s. A faststart MP4 file gets 908-943, against 592-794 with the index at the end |
| tus: ingest during the last request, checkpoints beside the transfer | CLI upload of 1 GB 2.78 to 1.02 s (one run, shared machine) |
| The client hashes on another goroutine; the CLI starts writeback early | Download of 1 GB 1.31 to 0.85 s, and to a file 2.22 to 1.18 s (the same run) |

The parallel verification holds one more object: a file at the format's limits takes 270 MB instead of 221. A damaged transport stream of 16 MiB or more
is now refused after part of it was written.

Not built: skipping the spool, which real formats need for their index or a second pass; receiving and writing the spool on two cores, which would
help only clients faster than 1.9 GB/s and raise each upload's memory.

## Result

v0.2.0 and 4d1e360 alternately, three runs each, on an idle 32-vCPU machine with 12 server cores. The order of the runs is kept.

| MB/s | One, before | One, after | Four, before | Four, after |
| --- | --- | --- | --- | --- |
| Synthetic | 478, 847, 935 | 1,190, 916, 924 | 649, 1,114, 1,067 | 1,583, 1,120, 1,117 |
| MPEG-TS | 586, 610, 563 | 1,033, 869, 936 | 948, 989, 938 | 1,433, 1,055, 1,004 |
| MP4, index first | 435, 425, 445 | 943, 919, 908 | 841, 905, 860 | 1,232, 997, 913 |
| MP4, index last | 419, 425, 466 | 794, 592, 614 | 866, 876, 1,005 | 987, 1,027, 931 |
| MinIO | 498, 495, 523 | 535, 510, 525 | 1,326, 1,176, 1,209 | 1,292, 1,208, 1,124 |
| The disk's limit | | | 1,215-2,324 | 1,283-2,131 |

**The target is missed.** One upload is 1.8-2.2 times MinIO's if synthetic, 1.7-1.9 for streamable real files and 1.2-1.5 otherwise. Four are
0.8-1.2 times. The gain for warm synthetic uploads is small. In an earlier series (389d063) one synthetic upload was 2.0-2.2 times MinIO's.

| 2.5 GB, seconds | Before | After |
| --- | --- | --- |
| Upload: HTTP | 3.5, 2.2, 2.3 | 2.0, 2.0, 2.1 |
| Go client | 8.2, 3.4, 3.3 | 2.0, 2.0, 2.0 |
| CLI | 14.2, 6.4, 11.9 | 2.1, 2.3, 2.6 |
| Download: HTTP | 1.0, 1.3, 1.4 | 1.1, 1.3, 1.6 |
| Go client | 2.5, 2.7, 2.6 | 1.8, 1.9, 1.8 |
| CLI, to a synced file | 4.7, 4.5, 4.6 | 2.0, 2.6, 2.5 |

A verified download cannot be faster than SHA-256, 1.8 s.

## Small uploads

Unchanged: 11-15 ms alone, and 5,000 in 9.2-9.6 s. Of 16 ms, the intent takes 5, the commit 6, and the copies with their two syncs 5. Under load
the profile is flat: creating, syncing and renaming 12 files is 29%, and the monitor threads of the processes 14%. All 12 nodes share one disk here.

## Four uploads at 1.5 times MinIO

`test/peers uploads` at `a3bfc52f`, three runs on an idle 32-core VM with 12 server cores:

| Four uploads | MB/s | CPU s/GB | Ratio to MinIO |
| --- | --- | --- | --- |
| Synthetic | 1,059, 1,318, 1,098 | 7.9, 6.4, 7.2 | 0.60, 1.10, 1.01 |
| MP4, index first | 824, 983, 734 | 11.5, 8.8, 10.6 | 0.47, 0.82, 0.67 |
| MinIO | 1,758, 1,195, 1,092 | 5.5, 6.1, 5.9 | |
| The disk's limit before MinIO's run | 2,683, 1,642, 1,684 | | 1.53, 1.37, 1.54 |

**The target is missed, and nothing was changed.** It equals the disk's limit, and would leave 12 cores 4.6 to 7.3 s/GB. One upload is 1.8 to 2.2 times MinIO's if synthetic, and 1.6 to 1.7 as MP4.
In a profile of the gateway, SHA-256 has 22%, AES 16%, the two sockets 18%, and the spool's write and two reads 16%. Sharing one of those reads, and encoding without a copy, would each save under 2% of all processes' time.
Only the spool is large enough to matter, and without it a failed server could not be replaced.
