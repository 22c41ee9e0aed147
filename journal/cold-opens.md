# Cold opens, listings and the scrub's progress

**Problem.** Three quarters of a large library's starts open files that nobody has opened for hours, about 12 for each viewer. The emulated
disks charged nothing for that. On ext4 with 270,000 files, an earlier measurement found 2.7 reads and a write of the access time for each open;
two more positionings for each open lowered the emulated capacity from 83 to 75 viewers. Listings and the scrub had related faults.

## Measurement

A 12 TB ext4 image on a loop device held 270,000 preallocated files with the product's names; one in a hundred had 700 MB, and so an extent block.
The caches were dropped before the listing, the first opens and each order. The counts are the device's requests, from one run. No real hard disk was used.

| Operation | Reads | MiB |
| --- | --- | --- |
| Listing the directory, as a start does | 6,956 | 27 |
| The first 200 opens; the next 1,800 | 1.24; 0.33 each | 34 |
| Opening every file in the order of the index | 4,246 | 76 |
| The same in inode order | 3,749 | 76 |
| 2,000 opens after that | **0** | 0 |
| Opening every file again, which took 3 s of CPU time | 0 | 0 |

With `O_NOATIME`, no open caused a write. Cold opens were cheaper than in the earlier measurement, probably because these files were created at once, so that
ext4's read-ahead of 32 inode blocks covers more of them. The scenarios keep charging one positioning for each open, which is the cost when the kernel has evicted the inodes.

## Decisions

**Preload by opening, in any order.** The plan was to `stat` in inode order. That needs inode numbers, which Go's directory API does not return, and it saved only 12% of the
reads; each table block is read once in either order. In inode order more of them would be sequential, but even as random reads they take under a minute of
background time. Opening also loads the extent tree, and gives seek order each file's address before its first read. It repeats every 2 hours, only on disks that seek.

**Keep the files open.** The first version closed each file again, and left it to the kernel to retain the inode. Nothing told the node when it had not.
The kernel cannot evict the inode or the directory entry of an open file, so nodes with seeking disks now keep their files open, as Haystack and RocksDB do. That
adds about 0.7 kB to the 1.45 kB of an inode (calculated). The default limit is an eighth of the memory and half of the descriptors: 524,000 files on a server with 8 GB.
A file that has been idle for a minute is checked at its next read, instead of every 10 s.

A second ext4 image had 18,000 files. Cells are the device's reads for each of 200 random files, from one run on Linux 7.3.

| After the preload | Closed again | Kept open |
| --- | --- | --- |
| 16 GB read once, or 4 GB read three times, in a control group of 300 MB | 0 | 0 |
| The kernel's caches dropped | 2.33 | 0 |

Wrong guess: that ordinary pressure from the page cache would evict the inodes. It did not here. So **on a real file system this is a guarantee, and usually no
gain over the preload**. The emulated disks charge every open, and had therefore understated both versions by a tenth; they still charge the files beyond the limit.

**Time slices for listings.** One queue operation for each directory block would make a cached listing take 3,000 turns, which is over 20 minutes at the background class's 3%.
A turn therefore lasts 10 ms, however many entries that covers. An uncached listing on a saturated disk still outlasts the audit's timeout, so after 20 s the audit gets the index.
The listing continues, and changes the inventory's ID if it finds a loss, which causes another audit. The listings of a start and of a returning disk bypass the queue, because that disk serves nothing yet.

**A cursor for the scrub.** In random order, a pass of 30 days with weekly restarts leaves (1 − 7/30)^(30/7), or a third, of the files unchecked. It now goes by version, and
saves its position each minute. Deriving the position from the clock would need no file, but a node that is slower than its schedule would skip files at each restart.

**No buffered probe before a direct read.** Without `cachestat` (Linux 6.5), the probe is a read with `RWF_NOWAIT`, whose miss starts a read of its own. Nodes that read directly now probe only
where the kernel can answer without I/O. No older kernel was available to measure it.
