# small_range_hung_disk

**Found by** a model-run check of playback.

**Symptom.** With one hung disk, a small range got 503 after up to 41 s.

**Cause.** It reads one fragment, so it had no hedge, and decoded only after a failure.

**Fix.** Its request is given up like any other; see [hung_disks_fail_segments](hung_disks_fail_segments.md).

**Test.** `TestBlockOnAHungDiskIsRebuilt`.

**Cost.** Such a range takes 2 to 3 s.
