# A search missed short words with several accents

Fixed for videos with a [stored name](search_misses_non_latin_word.md). Without one, `Lodz` finds `Łódź at night.mp4` and `poland/Łódź.mp4`, but neither `Łódź nocą.mp4` nor `Łódź (2020).mp4`.

**Found by** a model-run check of the clients.

**Symptom** `Deja Vu` did not find `Déjà Vu.mp4`, whose ID is `D-j-Vu-` and a hash. Nor did `Lodz`, `Ca va` or `Stastny` find theirs.

**Cause** An ID lacks the accented letters, and the catalog did not store the name. `Query.Matches` allowed one dropped letter in three, for each word.

**Fix** The search compares the stored name, without its accents. For other videos, a word may exceed that limit if each hyphen stands for one vowel, and if at least half of the text's letters, and at least 2, are in the ID.
Otherwise the search tries accents on the dropped letters, and accepts a name that has the ID's hash. That fails if the rest of the name has lost more than spaces and its directories' slashes, or after 256 steps (4,096 for a whole name).

**Test** `TestQueryFindsShortWordsWithSeveralAccents`, `TestQueryRestoresAccentsByHash`. For stored names, `TestQueryFindsEveryWordOfAFileName` and `TestAccess/Import/SourceNames`.

**Cost** Without a stored name, `Dojo` finds `Déjà Vu`. A hashed ID whose letters fit the text takes about 100 µs instead of 1 µs, or 0.7 ms if the text could be its whole name.

**What failed** With 4,096 steps for every ID, each French name with `L'` took 0.7 ms. Guessing consonants without the hash would let `Theory` match every hashed ID with `The`.
With transliterated IDs, an import would store deleted videos again.
Each further separator or accented word multiplies the hashes to try, so only stored names could end this.
