# no_purge_event_after_interrupted_delete

**Found by** a model-run check of history.

**Symptom.** No purge event followed the retained versions that the controller purged after an interrupted delete.

**Cause.** Only gateways know that a purge hook exists.

**Fix.** Such a gateway adds `/+notices` to the `deleting/<id>` key. A new value would have stopped a controller of v0.6.0, which handles the longer key as before.

**Test.** `TestControllerStoresNoticesForAnInterruptedDelete`.

**Cost.** None.
