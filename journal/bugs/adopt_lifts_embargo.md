# An adoption publishes a version that was uploaded for a later period

Fixed.

**Found by** a model-run tester of the operator's tools.

**Symptom.** The catalog was lost during a first upload with `available_from` in 2090. After `adopt --all`, the video played.

**Cause.** Fragment files do not have the period.

**Fix.** While an upload with a period writes its fragments, it sends the period to the video's witnesses, from which an adoption takes it. That marker may be missing, so an adopted version of an absent video is also withdrawn, and the command says so.

**Test.** `TestAdoptedOverwriteKeepsItsPeriod` and `TestVersionsWithoutMarkersAreLeftToTheOperator`.

**Cost.** An upload with a period writes 12 more markers, for which it does not wait. v0.8.0 drops their content, and they expire after 90 days. An adoption reads all marker logs, and an absent video plays only after `vodstore publish`.

**What failed.** The withdrawal alone. It left out an overwrite, and withdrawing those too would take every adopted video offline.
