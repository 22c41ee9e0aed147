# manifest_is_reread_for_most_segments

**Found by** a model-run check of the limits.

**Symptom.** With about 67 viewers of different two-hour ladders on a gateway of 1 GiB, 43 to 62% of the segment requests looked their version up and read its manifest again.
At the documented sizing, the table held 310 such ladders for 2,650 viewers.

**Cause.** A decoded ladder with 7 renditions took 2.4 MB, the table had a fixed 3/32 of the memory beside the cache, and it evicted versions that streams were using.

**Fix.** Three parts:

| Part | Effect |
| --- | --- |
| A package's files are packed, with front-coded paths, and its inline playlists are compressed until a response needs them. | 0.55 MB for that ladder: 16 bytes for each object, 8 for its offset, and 19 for the rest. 2,650 take 1.44 GB. |
| A version that was requested within 30 s may borrow half of the segment cache, and then half of the memory for reads. | With 8 GB and no cache, the limit is 1.9 GB. With `--memory-bytes 1GiB` it is 456 MiB, or 870 ladders (calculated). |
| From 7/8 of that limit, the gateway is full. It passes starts on, or refuses those of videos that are not open. | A running stream loses its version only if a burst of starts takes the last eighth. |

**Test.** `TestDecodedLadderIsCompact`, `TestRunningStreamsBorrowMemoryInsteadOfRereadingManifests`, `TestCacheLendsBeforeReadsDo`. The script now counts no manifest read for 9,846 segments.

`test/bench/gateway_sizing.py` had one gateway with a cache of 0.5 GB plus 8 GB serve 2,650 viewers of different videos, on 5 cores. Uploading 2,650 real ladders takes 100 minutes of CPU time,
so 90 were real, and 2,560 were short videos whose manifests are padded to about the same size. Their segments had 8 bytes. The uploads and the playback ran in separate steps.

| Phase | Peak resident memory, MB | Manifest reads so far |
| --- | --- | --- |
| All viewers have started, and so have 1,200 idle streams of 12 videos with segments of 2.5 MB | 1,771 | 2,662 |
| 60 s later | 2,117 | 2,662 |
| Those 1,200 streams each request another segment at once, and stop receiving | 5,539 | 2,674 |
| 30 s later | 5,544 | 2,674 |

No start was refused, nobody stalled, and 141,896 segments were correct. The peak is the kernel's high-water mark; no cgroup enforced the 8.5 GB.
The script first allowed one read for each large video, and so failed. Their streams had been idle for 3 minutes, and it now allows a second one during their segments, but none before or after.
An earlier run proved nothing: its padding was not stored in the manifests, and the peak was 909 MB. The script now checks that.

**Cost.** Finding a file takes up to 4 µs, and decoding that ladder 9 ms, on busy cores. A playlist of 4 kB or more is decompressed for a request unless another response holds it. No stored format changed.
In the script, 80 requests still timed out after 126 viewers had started within 20 s. That was not traced.

**What failed.** Packing alone would not have sufficed: the table's own 750 MB hold half of the 2,650.
