# search_matches_other_dropped_letters

Open.

**Found by** a model-run check of the clients.

**Symptom.** A search for `Łódź` also returns the upload `Фильм d.mp4`.

**Cause.** A hyphen in a hashed ID may stand for any non-ASCII letters of the text. `Фильм d.mp4` and `Łódź Москва.mp4` both get the ID `d-` and a hash of the whole name, and the catalog does not store the name.

**Fix.** None. The hash can confirm a whole name, but cannot refute one word of it. Only stored names could end this, as for [search_misses_accented_names](search_misses_accented_names.md), and not for earlier uploads.

**Test.** `TestQueryTellsDroppedLettersApart`, expected to fail.

**Cost.** None.

**What failed.** Requiring the hash to confirm such a word was rejected: `Łódź` would then miss `Łódź nocą.mp4` and `Łódź Москва.mp4`, and a missing result is worse than an extra one.
