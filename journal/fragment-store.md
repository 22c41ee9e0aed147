# Fragment store: file layout, index and crash safety

All figures are from a shared 32-vCPU VM with ext4, at load averages of 100 to 280.

## Problem

40 million videos on 1,800 nodes are 270,000 files a node. A node must index them before it answers, must report stored bytes each second, and must never acknowledge what a power loss can take back. The stand-in for production has 8 KiB segments, so a fragment can be 1 KB and any fixed overhead shows.

## Start without opening files

| Option | Why not |
| --- | --- |
| Read each header, or `stat` each file | One random read a file. At 10 ms a seek that is 45 minutes on a cold hard disk (computed, not measured) |
| A separate index file or embedded database | A second durable structure that can disagree with the files |
| Key and size in the file name (chosen) | A start is one directory listing |

The directory is flat. A fan-out would need a sync for each subdirectory, whereas with one directory concurrent commits share one `fsync`. Temporary files are in the same directory, so a rename never involves two.

A real process with 270,000 (empty) files was ready in 0.74, 0.78 and 0.70 s, of which indexing took 0.66, 0.72 and 0.63 s. The directory was in the page cache; a cold start was not measured.

## Index

| Index | Heap for each copy | `BenchmarkOpen` |
| --- | --- | --- |
| `map[[25]byte][7]byte` | 77.8 B | 746 ms |
| 1,024 sorted slices of the same 32-byte records (chosen) | 36.2 B | 675 ms |

One run of 5 iterations each. I had expected about 48 B from the map. The likely reason for 78 is that its tables had just split at this size, and that a table of 33 KiB is rounded up to whole pages. Reads of an open file do not use the index, so the binary search costs them nothing.

| Process | RSS | Of which anonymous |
| --- | --- | --- |
| Idle and empty | 36.2-36.5 MB | 9.5-9.8 MB |
| Idle after 12 small uploads | 38.4 MB | 11.3 MB |
| 270,000 files, at start | 55-58 MB | 29-30 MB |
| The same 3 s later, with a controller running and all files unknown to the catalog | 98-122 MB | 71-95 MB |

27 MB are pages of the shared binary. The last row is probably the audit, whose key lists are built in memory.

## Overhead

The header is 79 bytes plus the video ID, and nothing is padded. Ten videos of 150 segments of 8 KiB stored 1.532 times their size, counting file sizes and not file system blocks.

## Crash safety

`faultfs` keeps synced and unsynced state for each file and directory. The test takes three crash images before every file system call of a workload (first start, writes, a repeated write, a deletion): all unsynced data lost; directory entries kept but content lost; and a killed process. It then repeats that with `EIO` at each call in turn. A second test skips each of the 8 syncs that the workload's writes and deletion need, one at a time, and requires the check to fail. Uploads and pulls get crash images and errors at each call through a real node.

Cases that shaped the code:

- A process killed between the rename and the directory sync leaves a file that the next process indexes and reports, and that a power loss then removes. So a start syncs the directory.
- If the unlink succeeds and the sync fails, a retried deletion would find no entry and acknowledge. So the entry stays until the sync succeeds.
- A deletion that arrives during a rename must wait for it, or it acknowledges while the file can still appear.
- A file whose directory sync failed is indexed although the write failed. Otherwise its deletion would not find it.

My first version refused to start on an unparsable `storage.json`. One flipped bit would then have taken a whole node out. The file now has a checksum, and a damaged one is treated like a missing one.

## Not done

Deleted keys are remembered in memory only. A write that arrives after a restart can leave an unreferenced file, which costs space and never a wrong answer.

## Scrub

Four overwritten bytes in a parity file of an idle 14-node cluster were found and repaired after 39 s (one run).

## The rules in v0.5.0

| Operation | Order of steps |
| --- | --- |
| Write | Create the `.tmp` file; verify and write each block; write the manifest and the header; `fsync`; rename; `fsync` the directory; index; acknowledge |
| Delete | Refuse reads and writes of the key; wait for a rename in progress; unlink; `fsync` the directory; acknowledge |
| Start | List the directory; remove `.tmp` files; `fsync` the directory |

After a crash a copy is intact or absent. Writing a key again replaces its file atomically, unless the size differs, which is an error.

A node remembers at least its last 65,536 deleted keys, in memory. A write that arrives after the key has been forgotten leaves an unreferenced file.

Open files are compared with their paths every 10 s, which bounds the time for which a file that another program has replaced is still read. A file is closed after a minute without reads.
