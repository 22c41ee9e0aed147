# Checking every feature at once

The check of v0.4.0 ([fault-checking.md](fault-checking.md)) passed while P4 failed and a restore destroyed videos, because it left those
features out. This one was again written apart from the code, and used three methods.

1. Read every place that deletes a file or serves from memory, and aim a schedule at each assumption, on a cluster with default settings.
2. `TestAllFeatures`: the random faults with default timers, hard disks, flash, zones, nginx and a restore under load.
3. 43 generated media files with gaps, late tracks and unusual codecs, played to their end in hls.js and Shaka Player.

## The model of versions

The register model prunes its search by assuming that no upload becomes current twice, which a rollback breaks. Conditional writes,
rollbacks and purges therefore go to IDs of their own with 12 writes each, and a second model whose state is the current version and the
set of stored ones. It also checks `replaced` in each response, which reveals the order of the writes. A separate test package would
have needed a copy of the recorder and the injector, so the test is in `test/faults`.

## Findings

| Fault | Found by |
| --- | --- |
| After a restore, gateways answered before the rebuild: 404 for acknowledged uploads, and `If-None-Match: *` displaced one. The manual told operators to wait | Reading the caveats |
| After a restore, a deleted video's playback path played its successor, and a live video's path got 404 | 1 |
| A delete beside an upload with `If-Match` succeeded and left the video, in 15 of 60 tries. Without conditions, that outcome is linearizable, so the register model had accepted it | 1 |
| A conditional delete beside a rollback succeeded and left the video, in 22 of 40 tries | 1 |
| Two concurrent rollbacks both reported that they had replaced the same version | 2, once in 70,344 requests |
| Two concurrent deletes with the same `If-Match` both succeeded | 2, once in 115,295 requests |
| After a restore, videos whose fragments had moved since the backup got 503 until each fragment had been copied again | 2, in the second round |
| `tracks add` replaced a rendition with the same file name, and printed "added" | 1 |
| A gateway reported readiness on its cluster port before the rebuild had ended | 2 |
| Not fixed: a temporary file leaks if its disk fails during the write and returns | Random faults, once in 30 minutes |
| Not fixed: after a restore, a file with a truncated header and an unknown version is not purged | 2, once in 24 minutes |
| One hung disk blocked 9 of 30 downloads for over 60 s, because background reads were never hedged | 1. The random test ends a hang within 20 s, less than its clients' timeout |
| A gateway that had not opened a package authorized its hidden `.ts` files | 1 |
| `files hide` did not reach streams that began before a conversion | 1 |
| 1,000 empty resumable uploads blocked all others for 24 h | 1 |
| A video gap across which B-frames are reordered turned 40 s into 60 s, and players did not reach the end | 3 |

Random faults found 6 faults of 16, none of them in the default 30 s. They are no substitute for reading.

These guesses were wrong: that a restore could still retire an intact copy, that two zone outages 3 s apart would leave videos unreadable,
and that corrupt flash or a cached window could outlive a takedown or reach a viewer.

One report of a referenced but absent file, 8 s after a restore, is not explained with certainty. Its node had just lost most of its copies,
probably to a drain, so the rebuilt record probably named the former home.

## At the admission limit

16 emulated hard disks served 500 videos of 45 minutes for 20 minutes, with 16 downloads and three pauses (one run each).

| Commit | Viewers per disk | Worst stall ratio | Segment timeouts | Downloads completed |
| --- | --- | --- | --- | --- |
| `23968ad` | 139 | 0.0015% | 0.13% | 12 of 145 |
| `a0ced79` | 140 | 0.0027% | 0.51% | 12 of 12 |

Both meet P4. The second misses the benchmark's stricter limit, because 1.8% of the viewers had stalled or had drained buffers in the last
pause. The first run's downloads waited for a full chunk of 256 KiB, which took longer than the client's timeout.
