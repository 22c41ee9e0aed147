# accepted_upload_refused_later

**Found by** a model-run check of access control.

**Symptom.** A segment that a playlist lists as `720p//0.ts` got 403. For the MP4 link, see [mov_without_ftyp_has_no_link](mov_without_ftyp_has_no_link.md).

**Cause.** The upload removed the empty path segment, which players keep.

**Fix.** A media playlist or MPD with such a URI gets 422. Serving it would give each segment any number of cache keys.

**Test.** `TestEmptyPathSegmentIsRefused`.

**Cost.** Such a package also cannot be converted.

**Limits.** A stored one still gets 403 for those URIs.
