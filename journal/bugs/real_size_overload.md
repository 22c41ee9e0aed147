# real_size_overload

**Found by** `test/bench/real_size.py`, which has real segment sizes on block devices that are slowed from outside.

**Symptom.** In an overload, `e64555e5` played 1.24 times the viewers of v0.7.0 instead of 1.5. Its admitted starts had a p99 of 4 s, and 3% of its viewers stalled.

**Cause.** Two defects that emulated disks cannot show, because they have a configured channel count and charge one positioning for each operation:

1. No node recognized its disk as serial, so 8 reads waited inside each disk, where no deadline applies. That wait also went into the disk model.
2. Read replicas lay in pieces of 2 to 8 MB, so a window took two or three seeks.

**Fix.** [real-disks](../real-disks.md) has the measurements, both fixes, three smaller ones and their costs. Two new seeds then gave 1.58 and 1.56 times v0.7.0, without a stall.

**Test.** `TestDiskWithLargeReadsIsMeasured`, `TestLongReplicaTakesSeveralPiecesOfASlab`, `TestLoadFindsARangeInSeveralPieces`.

**What failed.** The suspects were `ThrottleReads` and the table of manifests. In a traced trial, no read waited for the gateway's memory, and no manifest was read during the measurement.

`ThrottleReads` can still lower the limit to 64 MiB, or 26 real segments. `TestThrottledLimitRecoversWithinTheViewersBuffers` starts there, with 2,650 viewers and reads of 300 ms.
The limit grows by a factor of e in 10 s, and no segment is delayed by more than 11.7 s. Reads start in deadline order, so the viewers with full buffers take that delay. The rule was left as it is.
