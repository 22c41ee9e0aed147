# hide_decomposes_character_class

**Found by** a model-run check of the fix of [unlisted_hide_misses_other_normalization](unlisted_hide_misses_other_normalization.md).

**Symptom.** During a rebuild, `files hide pilot --pattern '[äö]*.jpg'` also hid `a.jpg` and `other.jpg`.

**Cause.** The command also sent the pattern in NFD, whose class has `a`, `o` and a combining mark.

**Fix.** The other form of a pattern with such a class is sent only as a literal name.

**Test.** `TestHideSelectsEquivalentNames/CharacterClass`.

**Cost.** A class matches one code point, so it selects no decomposed letter. Give one pattern for each letter instead.
