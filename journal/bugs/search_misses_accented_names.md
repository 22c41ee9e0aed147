# A search missed short words with several accents

**Found by** a model-run check of the clients.

**Symptom** `Deja Vu` did not find `Déjà Vu.mp4`, whose ID is `D-j-Vu-` and a hash. Nor did `Un ete` or `Bienvenue a Marly` find theirs.

**Cause** `Query.Matches` allowed one dropped letter in three, for each word.

**Fix** A word may exceed that limit if each hyphen stands for one vowel, and if at least half of the text's letters, and at least 2, are in the ID.
One limit of a third for the whole text would let long words pay for any short one. IDs are derived as before, because an import would otherwise store deleted videos again.

**Test** `TestQueryFindsShortWordsWithSeveralAccents`.

**Cost** More false matches among hashed IDs: `Dojo` finds `Déjà Vu`. `Lodz` still does not find `Łódź`, nor `ete` alone `été`: one letter of each remains.
