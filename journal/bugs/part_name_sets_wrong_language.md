# part_name_sets_wrong_language

**Found by** a model-run check of the clients and media formats.

**Symptom.** `Movie.en.hi.srt` was Hindi, and English audio named `audio_lo.m4a` was Lao.

**Cause.** Any suffix that is a language code set the language.

**Fix.** In a subtitle file, `.hi` after a language is the caption role. An audio file whose name contradicts its tag gets a warning. Its name still decides, as documented: Matroska without a tag counts as English, so preferring the tag would mislabel `audio_de.mka`.

**Test.** `TestHearingImpairedSuffixFollowsALanguage`, `TestNameThatOverridesLanguageTagGetsWarning`.

**Cost.** An edit relabels such subtitles of a stored title.

**What failed.** Nothing.
