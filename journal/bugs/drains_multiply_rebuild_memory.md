# drains_multiply_rebuild_memory

**Found by** the black-box check of the system's size.

**Symptom.** 20 drains grew each node's marker log from 0.5 to 21 MB, and a rebuild needed 35 kB for each file.

**Cause.** Each drain repeats all witness markers, because the draining node may have stood in for any witness. Logs were compacted once a day, and a rebuild's snapshot kept every repetition.

**Fix.** A node compacts a log once it has doubled, and the snapshot keeps the latest of equal markers. Both also cover the repetitions after a restart or a change of the controller.

**Test.** `TestLogIsCompactedOnceItHasDoubled` and `TestRebuildReadsARepeatedMarkerOnceWithItsLatestTime`, which failed before.

**Cost.** While a node reads its snapshot, an index takes 48 bytes for each marker, plus the map's overhead. A compaction rewrites the log at most once for each doubling.

**Not done.** A drain still sends all markers. Sending only what the draining node holds would need its log, which a dead node cannot supply.
