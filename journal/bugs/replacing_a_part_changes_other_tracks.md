# replacing_a_part_changes_other_tracks

**Found by** a model-run check of the media formats.

**Symptom.** Replacing a part changed the default language or the served copy of repeated audio.

**Cause.** `buildArchive` moved the part to the end.

**Fix.** The part keeps its position.

**Test.** `TestSourceFormatAndPartOrder`.

**Cost.** None.
