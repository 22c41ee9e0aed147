# adopted_version_deleted_by_rebuild

**Found by** a model-run check of recovery.

**Symptom.** A restore deleted a version that `adopt` had retained for 7 days.

**Cause.** A first version proves that all versions of a lower order were deleted, and the adopted one kept the order of its files' time.

**Fix.** A retained adoption gets an order after the ID's first version and last deletion.

**Test.** `TestAdoptedVersionStaysRetainedAfterARebuild`.

**Cost.** None. A version that v0.6.0 adopted keeps its order until it expires.
