# open_gop_hevc_is_refused

**Found by** a model-run check of the media fixes.

**Symptom** An HEVC transport stream in which over 5% of the frames lack a timestamp could get 415, if a later sequence started with a CRA picture.

**Cause** Such a picture restarts the picture order count. `OrderCounter` continued it, so the order contradicted the timestamps.

**Fix** A CRA picture whose order does not exceed all earlier ones starts a sequence. That needs no end-of-sequence unit, which concatenated files lack.

**Test** `TestCleanRandomAccessPictureMayRestartTheOrder` in `internal/format/media`.

**Cost** None. By reading, the 415 remains if the CRA picture's order happens to exceed the earlier ones and that of its leading pictures does not.

**What failed** A stream with audio still got 415, because of [join_shows_pictures_early](join_shows_pictures_early.md).
