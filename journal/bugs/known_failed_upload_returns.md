# known_failed_upload_returns

**Found by** a model-run check of recovery.

**Symptom.** An upload that had got 503, and that a rebuild had undone, became current in the next one.

**Cause.** The markers of a write that got 503 stayed on the 4 nodes that a rebuild did not read, and the next rebuild applied them.

**Fix.** Later rebuilds ignore the logs that a completed one did not read. See [final-rebuilds.md](../final-rebuilds.md).

**Test.** `TestFirstRebuildDecidesAFailedWrite` and `TestFailedWriteOnUnlistedNodesNeverTakesEffect`. The saved schedules `seed-3514.txt` and `seed-4714.txt` pass without the fix.

**Cost.** As in that file.
