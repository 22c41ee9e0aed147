# subtitle_name_is_misread

**Found by** a model-run check of the clients and media formats.

**Symptom** `this-is-us.srt` got the language `is-US`, and `Film.forced.en.srt` was not forced.

**Cause** Any language and region formed a locale, and roles were read only after the language.

**Fix** Two common words that are no usual locale set no language, unless they follow a dot. In a subtitle file, `.forced`, `.sdh` and `.cc` may directly precede the language.
An edit keeps the stored language and roles of the parts that it does not write.

**Test** `TestPhraseIsNoLocale`, `TestRoleMayPrecedeTheLanguageOfSubtitles` and `TestEditKeepsTheAttributesOfAnEarlierNameRule` in `internal/format/media`.

**Cost** Italian for the United States must be written `film.it-us.srt` or `film-it-US.srt`. A title whose last word is `Forced` needs `--no-forced`.
An edit on a gateway of v0.6.0 applies the earlier rules.
