# edit_relabels_captions_as_hindi

**Found by** a model-run check of track edits.

**Symptom** In a title whose `film.hi.srt` and `film.en.hi.srt` had one label, any edit made the English captions Hindi subtitles.

**Cause** The fix of [hindi_subtitles_are_relabeled](hindi_subtitles_are_relabeled.md) found a track's stored language by its label alone, and so took that of the other track.

**Fix** It uses `findStoredLanguage`, which looks for the track's hash first.

**Test** `TestEditKeepsCaptionsWithTheLabelOfHindiSubtitles` in `internal/format/media`.
The bug is open for two tracks with equal content and equal labels, which `TestEditKeepsCaptionsWithTheLabelAndContentOfHindiSubtitles` shows.

**Cost** None.

**What failed** Nothing.
