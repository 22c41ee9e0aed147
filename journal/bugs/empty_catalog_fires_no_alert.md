# empty_catalog_fires_no_alert

**Found by** a model-run check of the fix of [closed_catalog_fires_no_alert](closed_catalog_fires_no_alert.md).

**Symptom.** The metadata members were initialized again beside running nodes. Every start got 503, but a controller led and `vodstore_controller_catalog_closed` stayed 0.

**Cause.** The controller took the error of an empty catalog for a missing answer, and kept the previous value.

**Fix.** The metric is 1 for that error too.

**Test.** `TestMetricReportsAnEmptyCatalog`.

**Cost.** `VodstoreCatalogClosed` also fires in a new cluster until 12 storage nodes have registered.
