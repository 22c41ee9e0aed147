# lowercase_region_sets_wrong_language

**Found by** a model-run check of the clients.

**Symptom.** The suffix `pt_br` gave Breton, `fr_ca` Catalan, `es_ar` Arabic and `zh_tw` Twi, without a warning. `en_us` gave no language.

**Cause.** `languageSuffixPattern` took a lowercase region for the language.

**Fix.** `hyphenateLocale` reads such a pair as a locale if the language is the region's main one in CLDR, or the pair is in a short list, as `fr_ca` is. An edit keeps the language that v0.6.0 stored.

**Test.** `TestLowercaseRegionIsNoLanguage`, `TestEditKeepsTheLanguagesOfOtherParts`.

**Cost.** `film_es_ar.srt` is never Arabic. An unusual locale such as `en_de` still gives its second code; `en_DE` and `en-de` do not.

**What failed.** Accepting every pair was rejected: `it_de.srt` and `dr_no_fr.srt` end with a word and a language.
