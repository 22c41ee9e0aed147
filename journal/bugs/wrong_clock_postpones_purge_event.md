# wrong_clock_postpones_purge_event

**Found by** a model-run check of history.

**Symptom.** A gateway that started with a fast clock posted a purge event early, and postponed its repetition by the offset.

**Cause.** The hook ran before the gateway knew the cluster's time.

**Fix.** It waits for that.

**Test.** `TestPurgeHookWaitsForTheClusterTime`.

**Cost.** None.
