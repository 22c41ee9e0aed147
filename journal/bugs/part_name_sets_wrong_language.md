# part_name_sets_wrong_language

**Found by** a model-run check of the clients and media formats.

**Symptom.** `Movie.en.hi.srt` was Hindi, and English audio named `audio_lo.m4a` was Lao. After the second fix, a Hindi `dub_hi.m4a` that is tagged as English was English.

**Cause.** Any suffix that is a language code set the language. The second fix took a list of codes for words, whatever their context.

**Fix.** In a subtitle file, `.hi` after a language is the caption role. An audio file whose name contradicts its tag gets a warning. Its name still decides, as documented: Matroska without a tag counts as English, so preferring the tag would mislabel `audio_de.mka`.
The tag decides only if the name ends with a common word after `-` or `_`, and neither `dub_` nor a part such as `audio_de.m4a` shows that this is a language. `hi` is a word only beside another quality, or after the tag's language.
The result depends on the other parts, so an edit keeps the stored language of each part that it does not write. A language that is set to `und` now overrides the tag too.

**Test.** `TestHearingImpairedSuffixFollowsALanguage`, `TestNameThatOverridesLanguageTagGetsWarning`, `TestLanguageTagOverridesAWordInTheName`, `TestNameOfADubOverridesItsTag`, `TestEditKeepsTheLanguagesOfOtherParts`.

**Cost.** Some names are ambiguous, and get the warning: a single English `audio_hi.m4a` is Hindi, as in v0.6.0, and a single Lao `audio_lo.m4a` that is tagged as English is English.

**What failed.** The first fix only warned, and still served `audio_lo.m4a` as Lao. The second ignored the context.
