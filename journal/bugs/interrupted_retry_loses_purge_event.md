# An interrupted repetition of a takedown could lose its purge event

**Found by** a model's reading of the fix for [repeated_takedown_loses_purge_event](repeated_takedown_loses_purge_event.md). Only a unit test has shown it.

**Symptom.** A takedown commits without markers, its repetition fails between two writes of markers, and the catalog is lost before the purge hook succeeds. The rebuild keeps the takedown, but posts no event.

**Cause.** `rewriteMarkers` wrote the takedown's markers, and then those of its notices.

**Fix.** It writes one batch with the notices first, as `PublishRemovals` does.

**Test.** `TestRepeatedTakedownMarksItsPurgeNoticeFirst`.

**Cost.** With a purge hook, a repetition's markers wait for the scan of its shard's notices.

**Rejected.** A separate, earlier write of the notices would carry the request's idempotency key. A rebuild could then refuse the next retry of a takedown that it had undone.
