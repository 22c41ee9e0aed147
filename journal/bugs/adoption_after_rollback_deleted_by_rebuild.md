# adoption_after_rollback_deleted_by_rebuild

**Found by** a model-run check of the fix for [adopted_version_deleted_by_rebuild](adopted_version_deleted_by_rebuild.md).

**Symptom.** After a rollback to an adopted version, `adopt` retained a second version for 7 days. The next rebuild deleted its record and all its files.

**Cause.** The adoption took the order of the ID's first version from the current record's `FirstCreatedAt`. An adopted version and its successors have none, but the first version's marker still proves a deletion before it.

**Fix.** A retained adoption also gets the highest order that a predecessor of the current version can have had.

**Test.** `TestAdoptionAfterARollbackStaysRetainedAfterARebuild`.

**Cost.** None.
