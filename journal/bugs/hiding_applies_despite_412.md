# hiding_applies_despite_412

**Found by** a model-run check of history.

**Symptom.** A conditional hide or change of public files got 412 after it had hidden files.

**Cause.** Each version was a transaction of its own, and the condition was checked again after them.

**Fix.** `EditPublicPatterns` changes all versions in one transaction, conditional on the current record. Beyond 40 changed versions or 1 MiB of patterns, the other retained versions are changed first, and a condition that then fails gives 503.

**Test.** `TestRefusedEditOfPatternsChangesNoVersion`, `TestEditOfPatternsExceedsOneTransaction`.

**Cost.** A hide gets 404 for an ID that has only the retained versions of an interrupted delete.
