# stored_title_is_retimed_by_an_edit

**Found by** a model-run check of the media fixes.

**Symptom.** Any edit of a title that v0.6.0 stored with a lead-in changed the timing and bytes of its other parts. After the first fix, it still changed subtitles with directional marks, counters or embedded cue settings, joined recordings and mirrored Matroska video.
It failed if the current rules refuse another part, such as recordings with different parameters.

**Cause.** An edit remuxes every part by the current rules, and a manifest does not record its rules.

**Fix.** If a retained part gets a track hash that the stored manifest lacks, `TitleEdit` builds it again by the rules of v0.6.0, and keeps that result if more hashes match. A retained part that is refused gets those rules too.
They cover the origin, padding and aspect ratio, the demuxers (`track.Reader.IsLegacy`) and subtitles.
A title from the v0.6.0 executable kept 5 of 5 tracks through three edits, against 2 of 5. For 65 files of `test/player`, an edit reproduced the multivariant playlist, with its hashes, that the code of v0.6.0 had built.

**Test.** `TestEditsKeepTheTracksOfAnEarlierRelease` and `TestEditKeepsTheConversionsOfAnEarlierRelease`, whose hashes are from v0.6.0; `TestAddedLeadInDelaysTheStoredParts`, `TestWrittenPartGetsTheCurrentRules`.

**Cost.** Such an edit parses and hashes the title two or three times, and reserves its sample lists as often. Each refused part adds a parse. A wrong conversion stays until the title is uploaded again.
An edit that would have to delay a refused part still fails.

**What failed.** The first fix left the demuxers and the subtitle converter on the current rules. Copying the stored segments was not tried: the recipes need the position of each sample in them.
