# stored_file_refuses_first_edit

**Found by** a model-run check of the media fixes.

**Symptom** `tracks add` got 415 or 422 for a single file that v0.6.0 had stored and an upload now refuses, such as concatenated fragmented MP4 recordings with different parameters.

**Cause** Only the edit of a title applied the rules of v0.6.0 to refused parts.

**Fix** The first edit of a single file applies them too, if the current rules refuse that file and the edit does not replace it.

**Test** `TestFirstEditAcceptsASingleFileOfAnEarlierRelease` in `internal/format/media`.

**Cost** Such a file is parsed again, and keeps the defects of its playback.

**What failed** Nothing.
