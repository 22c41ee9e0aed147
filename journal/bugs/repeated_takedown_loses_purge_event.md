# A loss of the catalog dropped the purge event of a repeated takedown

**Found by** a model-run check of a history with retries and rebuilds.

**Symptom.** The first attempt of a delete, purge or hide committed, but stored no markers. Its repetition was acknowledged. The catalog was then lost before the purge hook had succeeded.
The rebuild kept the takedown, but no event was posted, so a cache could keep serving the content. It showed for all three requests, with and without an idempotency key.

**Cause.** Only the first attempt's markers carried the notice. `rewriteMarkers` repeated the takedown without it.

**Fix.** A retry, or a takedown that changes nothing, also writes the markers of the video's undelivered notices. A repetition that changes something marks only its own notices, which have the same path prefix.

**Test.** `TestRepeatedTakedownMarksItsPurgeNotice`.

**Cost.** With a purge hook, each such request scans its shard's undelivered notices: those of 10 s, or the backlog of a failing hook.

**Rejected.** An index by video ID needs a new format. Deriving notices from the removals would post events for expired versions, and name the wrong version after a conversion.
