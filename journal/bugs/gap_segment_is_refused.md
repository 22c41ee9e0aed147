# gap_segment_is_refused

**Symptom.** A package got 422 if a segment with `EXT-X-GAP` had no file.

**Cause.** Every URI of a playlist had to name a file, whether or not a player loads it.

**Fix.** The parser marks gaps, init segments of only gaps, hints for live streams and unknown tags as optional. Such a URI needs no content in an upload or an import; a gap still counts for the duration.

**Test.** `TestURIThatPlayersDoNotLoadNeedsNoFile`, `TestGapNeedsNoFile`.

**Cost.** None. A first variant that has only gaps is still refused.
