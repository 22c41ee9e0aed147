# An adoption publishes a version that was uploaded for a later period

Fixed.

**Found by** a model-run tester of the operator's tools.

**Symptom.** The catalog was lost during a first upload with `available_from` in 2090. After `adopt --all`, the video played.

**Cause.** Fragment files do not have the period.

**Fix.** An adopted version of an absent video is withdrawn, and the command says so.

**Test.** `TestVersionsWithoutMarkersAreLeftToTheOperator`.

**Cost.** Such a video plays only after `vodstore publish`.
