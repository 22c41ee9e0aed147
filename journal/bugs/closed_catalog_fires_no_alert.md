# closed_catalog_fires_no_alert

**Found by** a model-run check of the operator's tools, with Prometheus and the shipped rules.

**Symptom.** A rebuild waited for 5 storage nodes, and every start got 503. Health was `critical`, but no critical alert was pending.

**Cause.** No metric had that state. `VodstoreStartsRefused` counts only refusals by admission.

**Fix.** Each controller exports `vodstore_controller_catalog_closed`, which is 1 during a rebuild, after an interrupted recovery and with a lost shard. `VodstoreCatalogClosed` fires after a minute.

**Test.** `TestMetricReportsAClosedCatalog`, `TestClosedCatalogFiresAnAlert`.

**Cost.** Each controller reads every shard once in 5 s. A planned rebuild fires the alert too.
