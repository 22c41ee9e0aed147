# running_gateway_blocks_restore

**Found by** a model-run check of the fix of [running_gateway_empty_catalog](running_gateway_empty_catalog.md), before its release.

**Symptom.** Before `catalog restore`, a gateway that had kept running listed no premieres and acknowledged the cancellation of one. The restore then refused the catalog as not empty.

**Cause.** Premieres were outside the check for an empty catalog, and a write stores its receipt even if it changes nothing.

**Fix.** Premieres get 503 in an empty catalog and during a restore. The restore ignores receipts, which its incarnation drops.

**Test.** `TestPremieresAreUnavailableUntilTheBackupIsLoaded`, `TestReceiptInAnEmptyCatalogDoesNotPreventARestore`.

**Cost.** Two more reads to get, list or cancel a premiere.
