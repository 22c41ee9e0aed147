# part_name_sets_wrong_language

**Found by** a model-run check of the clients and media formats.

**Symptom.** `Movie.en.hi.srt` was Hindi, and English audio named `audio_lo.m4a` was Lao.

**Cause.** Any suffix that is a language code set the language.

**Fix.** In a subtitle file, `.hi` after a language is the caption role. An audio file whose name contradicts its tag gets a warning. Its name still decides, as documented: Matroska without a tag counts as English, so preferring the tag would mislabel `audio_de.mka`. The tag decides only if the name ends with a common word after `-` or `_`. An edit of another part keeps the stored language of such audio.

**Test.** `TestHearingImpairedSuffixFollowsALanguage`, `TestNameThatOverridesLanguageTagGetsWarning`, `TestLanguageTagOverridesAWordInTheName`.

**Cost.** A Hindi dub named `audio_hi.m4a` and tagged as English is served as English, with the warning.

**What failed.** The first fix only warned, and still served `audio_lo.m4a` as Lao.
