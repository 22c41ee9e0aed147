# hide_with_class_misses_other_normalization

**Found by** a model-run check of the fix of [hide_decomposes_character_class](hide_decomposes_character_class.md).

**Symptom.** `files hide --prefix pilot --pattern 'é/[bä].jpg'` succeeded, and `é/b.jpg` in NFD stayed public.

**Cause.** The other form of a pattern with a class outside ASCII was sent only as a literal name.

**Fix.** The command also sends the pattern with the text outside its classes normalized.

**Test.** `TestHideSelectsEquivalentNames/TextBesideClass`.

**Cost.** None.
