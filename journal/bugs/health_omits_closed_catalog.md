# Health was only a warning while the catalog refused every request

**Found by** a model-run check of the operator's procedures.

**Symptom.** After an interrupted `catalog recover`, every lookup got 503 with "see vodstore status". That showed a `warning` that the catalog was being compared with the storage nodes, although nothing progressed.
A rebuild without a controller was also only a `warning`.

**Cause.** Only the leading controller reported a rebuild, and only one that had begun.

**Fix.** The gateway adds a `critical` condition from its own read of the catalog. For a closed shard, the condition and the 503 name the command to repeat.

**Test.** `TestHealthIsCriticalWhileTheCatalogRefusesRequests`.

**Cost.** None.
