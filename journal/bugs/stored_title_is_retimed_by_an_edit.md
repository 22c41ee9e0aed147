# stored_title_is_retimed_by_an_edit

**Found by** a model-run check of the media fixes.

**Symptom.** Any edit of a title that v0.6.0 stored with a lead-in changed the timing and bytes of its other parts.

**Cause.** An edit remuxes every part by the current rules, and a manifest does not record its rules.

**Fix.** If a retained part gets a track hash that the stored manifest lacks, `TitleEdit` builds it again with the origin, padding and aspect ratio of v0.6.0, and keeps that result if more hashes match. A title from the v0.6.0 executable kept 5 of 5 tracks through three edits, against 2 of 5.

**Test.** `TestEditsKeepTheTracksOfAnEarlierRelease`, whose hashes are from v0.6.0; `TestAddedLeadInDelaysTheStoredParts`.

**Cost.** Such an edit parses and hashes the title two or three times, and reserves its sample lists as often. Subtitles, concatenated recordings and mirrored Matroska video that v0.6.0 converted wrongly are still converted anew.

**What failed.** Nothing. Copying the stored segments was not tried: the recipes need the position of each sample in them.
