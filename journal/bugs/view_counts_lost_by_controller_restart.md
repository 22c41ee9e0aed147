# view_counts_lost_by_controller_restart

**Found by** a model-run check of the core promises.

**Symptom.** `PUT /v1/view-counts` got 204 and the controller was restarted. The counts were gone, and `replicas.converged` became true.

**Cause.** The controller answered before it had saved them.

**Fix.** It answers once they are saved, and with 503 if a save fails or its term ends.

**Test.** `TestViewCountsAreSavedBeforeTheyAreAcknowledged`.

**Cost.** By the rate of saving, a request of 100,000 counts takes about 2 s for each million that are stored, unless the client [orders them](view_count_load_fills_catalog.md). A gateway of v0.6.0 answers 503 after 5 s.
