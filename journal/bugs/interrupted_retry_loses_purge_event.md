# An interrupted repetition of a takedown could lose its purge event

**Found by** a model's reading of the fix for [repeated_takedown_loses_purge_event](repeated_takedown_loses_purge_event.md).
On a real cluster whose gateway was killed amid 120 repetitions, 8 of 50 surviving takedowns had no event. With the fix, all 135 in three runs had one.

**Symptom.** A takedown commits without markers, its repetition fails between two writes of markers, and the catalog is lost before the purge hook succeeds. The rebuild keeps the takedown, but posts no event.

**Cause.** `rewriteMarkers` wrote the takedown's markers, and then those of its notices.

**Fix.** It writes one batch with the notices first, as `PublishRemovals` does.

**Test.** `TestRepeatedTakedownMarksItsPurgeNoticeFirst`.

**Cost.** With a purge hook, a repetition's markers wait for the scan of its shard's notices.

**Rejected.** A separate, earlier write of the notices would carry the request's idempotency key. A rebuild could then refuse the next retry of a takedown that it had undone.
