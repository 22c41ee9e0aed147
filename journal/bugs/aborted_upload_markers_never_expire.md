# The removal markers of aborted uploads never expired

**Found by** a model-run check of the fix for [wrong_clock_expires_markers](wrong_clock_expires_markers.md).

**Symptom.** After a client had abandoned an upload, a storage node's log had a marker dated in the year 2262. Compaction would have kept it; only a unit test showed that part. v0.6.0 dates it correctly.

**Cause.** A version that never had a record has the highest possible removal order, which `getEventTime` took for a time.

**Fix.** That order dates no marker.

**Test.** `TestRemovalMarkerOfAnAbortedUploadExpires`.

**Cost.** None.
