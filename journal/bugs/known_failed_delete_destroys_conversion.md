# known_failed_delete_destroys_conversion

**Found by** a model-run check of recovery.

**Symptom.** A delete got 503, a restore undid it, and the video was converted. The next rebuild deleted the video and its files.

**Cause.** The markers of a write that got 503 stayed on the 4 nodes that a rebuild did not read, and the next rebuild applied them. A conversion keeps its origin's place in the order, so it preceded the delete.

**Fix.** Later rebuilds ignore the logs that a completed one did not read. See [final-rebuilds.md](../final-rebuilds.md).

**Test.** `TestFirstRebuildDecidesAFailedWrite`, and the model's saved schedule `seed-6793.txt`.

**Cost.** As in that file.
