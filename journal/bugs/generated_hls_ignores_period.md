# generated_hls_ignores_period

**Found by** a model-run check of the media formats.

**Symptom.** The HLS playlists of an MPD played trimmed media, or audio out of sync.

**Cause.** They ignored `presentationTimeOffset` and the duration of the period.

**Fix.** Such a package is served only as DASH, and a warning says so.

**Test.** `TestMPDThatTrimsOrShiftsIsServedOnlyAsDASH`.

**Cost.** None.

**Limits.** A trim of up to 1 s is taken for rounding. Stored packages keep their playlists.
