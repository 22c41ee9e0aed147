# empty_catalog_replaces_backup

**Found by** a model-run check of operations.

**Symptom.** A backup between steps 2 and 3 of a restore replaced the only good backup with an empty one.

**Cause.** See [running_gateway_empty_catalog](running_gateway_empty_catalog.md).

**Fix.** The same check refuses the backup.

**Test.** `TestEmptyCatalogAnswersOnlyOnceItHasStorageNodes`.

**Cost.** None beyond that fix.
