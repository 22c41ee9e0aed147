# A stored name made a search miss a video

Fixed before any release had it.

**Found by** a model-run check of the [stored names](search_misses_non_latin_word.md).

**Symptom** `Azerbaycan` found `Azərbaycan.mp4`, and `Quran` found `Qurʾān.mp4`, only if the video was uploaded without its name.

**Cause** The search guessed no letter of a video with a stored name, but `ə`, `ŋ`, `ɗ` and `ʾ` have no decomposition into ASCII.

**Fix** If the folded name still has a Latin letter or spacing modifier outside ASCII, the search also guesses from the ID.

**Test** `TestQueryGuessesLatinLettersWithoutAnASCIIForm`.

**Cost** Such a video can match other words, as in v0.6.0.
