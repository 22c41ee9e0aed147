# known_failed_upload_displaces_conversion

**Found by** a model-run check of recovery.

**Symptom.** A second rebuild replaced an acknowledged conversion by an upload that had got 503.

**Cause.** The markers of a write that got 503 stayed on the 4 nodes that a rebuild did not read, and the next rebuild applied them.

**Fix.** Later rebuilds ignore the logs that a completed one did not read. See [final-rebuilds.md](../final-rebuilds.md).

**Test.** `TestFirstRebuildDecidesAFailedWrite`, and the model's saved schedule `seed-7823.txt`.

**Cost.** As in that file.
