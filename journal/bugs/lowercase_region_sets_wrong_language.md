# lowercase_region_sets_wrong_language

Open. Seen once, without a control run. No fix was tried, and it has no test.

**Found by** a model-run check of the clients.

**Symptom.** The suffix `pt_br` gives Breton, `fr_ca` Catalan, `es_ar` Arabic and `zh_tw` Twi, without a warning.

**Cause.** By reading: `languageSuffixPattern` takes a lowercase region for the language.
