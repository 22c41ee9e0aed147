# hide_misses_oldest_versions

**Found by** a model-run check of hides.

**Symptom.** With over 40 retained versions, a rollback to an old one and a skipped `upload --public` published a hidden file.

**Cause.** Versions that only needed a new revision were left out if they did not fit the transaction.

**Fix.** No version is left out: see [batched_writes_are_not_atomic](batched_writes_are_not_atomic.md).

**Test.** `TestHideEndsTheInitialRevisionOfEveryVersion`.

**Cost.** The first hide writes two keys for every retained version. The markers of an unchanged retained version go only to the witnesses, in one batch.

**What failed.** Nothing.
