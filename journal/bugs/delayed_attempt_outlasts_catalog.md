# delayed_attempt_outlasts_catalog

Open.

**Found by** a model-run reading of the fix of [delayed_attempt_outlasts_receipt](delayed_attempt_outlasts_receipt.md).

**Symptom.** An attempt that a proxy or a paused gateway holds from before a loss of the catalog until after the rebuild applies again.

**Cause.** The key of its request was written after the backup, and no marker has it.

**Fix.** None.

**Test.** `TestFirstAttemptThatOutlastsTheCatalogHasNoEffect` is an expected failure.

**Cost.** None.

**What failed.** Two designs were considered, and not built. A sending time in the request refuses clients with a wrong clock, and long uploads behind a buffering proxy. Request IDs in markers need a new kind of marker on every write.
