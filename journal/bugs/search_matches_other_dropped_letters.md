# search_matches_other_dropped_letters

Fixed for videos with a [stored name](search_misses_non_latin_word.md).

**Found by** a model-run check of the clients.

**Symptom.** A search for `Łódź` also returned the upload `Фильм d.mp4`.

**Cause.** A hyphen in a hashed ID may stand for any non-ASCII letters of the text. `Фильм d.mp4` and `Łódź Москва.mp4` both get the ID `d-` and a hash of the whole name, and the catalog did not store the name.

**Fix.** The search guesses no letter of a video with a stored name, unless that has [a letter without an ASCII form](stored_name_loses_search_results.md). For other videos no fix is possible: the hash can confirm a whole name, but cannot refute one word of it.

**Test.** `TestQueryTellsDroppedLettersApart`, `TestAccess/Import/SourceNames`.

**Cost.** That of the stored name.

**What failed.** Requiring the hash to confirm such a word was rejected: `Łódź` would then miss `Łódź nocą.mp4` and `Łódź Москва.mp4`, and a missing result is worse than an extra one.

## Still open for videos without a name

The black-box check of recorded requests showed it again with an upload that omits `source_name`. Requiring two matched ASCII letters was considered. It would stop `Lodz` from finding `Łódź at night`,
whose ID `d-at-night-…` has only the `d` of that word, which `accents_test.go` requires. Sending `source_name`, as the commands do, avoids the guess.
