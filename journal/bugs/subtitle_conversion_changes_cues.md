# subtitle_conversion_changes_cues

**Found by** a model-run check of the media formats.

**Symptom.** A timing line after a directional mark, and an identifier without a blank line, became text. WebVTT in WebM and Matroska lost its cue settings.

**Cause.** The patterns did not allow invisible characters, the repair ignored identifiers, and the settings were never read.

**Fix.** Invisible characters are removed from timing lines and counters. A line before a timing line is an identifier if it differs from the previous identifier only in its numbers. Settings come from the block or its addition.

**Test.** `TestRepairedSubtitlesKeepTheirCues`, `TestEmbeddedCuesKeepTheirSettings`.

**Cost.** None.

**Limits.** Without a blank line, an identifier of another form cannot be told from text, and stays text.
