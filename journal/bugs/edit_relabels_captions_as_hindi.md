# edit_relabels_captions_as_hindi

**Found by** a model-run check of track edits.

**Symptom** In a title whose `film.hi.srt` and `film.en.hi.srt` had one label, any edit made the English captions Hindi subtitles.

**Cause** The fix of [hindi_subtitles_are_relabeled](hindi_subtitles_are_relabeled.md) found a track's stored language by its label alone, and so took that of the other track.

**Fix** Subtitles are matched with the stored playlist by their position, because an edit keeps the order of the parts. The hash or the label must confirm the match.

**Test** `TestEditKeepsCaptionsWithTheLabelOfHindiSubtitles` and `TestEditKeepsCaptionsWithTheLabelAndContentOfHindiSubtitles` in `internal/format/media`.

**Cost** None.

**What failed** The first fix searched by hash and label, which two tracks can share.
