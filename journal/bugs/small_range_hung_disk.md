# small_range_hung_disk

**Found by** a model-run check of playback.

**Symptom.** With one hung disk, a small range got 503 after up to 41 s.

**Cause.** It reads one fragment, so it had no hedge, and decoded only after a failure.

**Fix.** Its request is given up like any other; see [hung_disks_fail_segments](hung_disks_fail_segments.md).

**Test.** `TestBlockOnAHungDiskIsRebuilt`.

**Cost.** Such a range takes 2 to 3 s.

**What failed.** At first every overdue range was decoded instead. On busy disks that made 8 reads of each, and 138 of the 400 ranges of `range_read_deadlock` timed out. The timeout of excess requests was a wrong guess at the cause.
Decoding now needs 8 copies whose backlog is a quarter of the time waited (`TestOverdueBlockIsNotDecodedFromBusyNodes`).
That still failed a few ranges in 2 of 6 runs, because some nodes are idle when the burst begins. A node whose other reads are about as slow now counts as busy, and 8 of 8 runs passed.
