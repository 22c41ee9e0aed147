# hindi_subtitles_are_relabeled

**Found by** a model-run check of the media fixes.

**Symptom.** `chicken.run.hi.srt` became Rundi captions, and any edit changed the language and role of a stored `film.en.hi.srt`.

**Cause.** The fix of [part_name_sets_wrong_language](part_name_sets_wrong_language.md) took any code before `.hi` for the language, also in stored titles.

**Fix.** That code must have two letters and be no common word, or be one of 19 frequent codes of three letters. An edit keeps subtitles that the stored playlist lists as Hindi.

**Test.** `TestHearingImpairedSuffixFollowsALanguage`, `TestEditKeepsTheStoredLanguageOfSubtitles`.

**Cost.** `film.fin.hi.srt` is Hindi, as in v0.6.0, and `dr.no.hi.srt` is Norwegian.

**What failed.** Nothing.
