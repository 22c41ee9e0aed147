# erased_video_plays_on_cut_off_gateway

**Found by** the recorded history's check.

**Symptom.** After a delete that got 503 for its range, the erasure got 200, and a cut-off gateway still served the video.

**Cause.** An erasure presumed that its delete had reached the range.

**Fix.** It needs the range like every other purge, which removes two special cases.

**Test.** `TestErasureIsNotAcknowledgedBeforeTheDeleteHasReachedItsRange`, which failed before. The model test now accepts the same 503 for an erasure as for a purge.

**Cost.** An erasure gets 503 while too many nodes of its range are down. It takes effect nevertheless.
