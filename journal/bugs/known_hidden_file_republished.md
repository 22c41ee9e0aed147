# known_hidden_file_republished

**Found by** a model-run check of recovery.

**Symptom.** A file was hidden during a rebuild. A second rebuild recovered a failed upload, with that file public.

**Cause.** The markers of a write that got 503 stayed on the 4 nodes that a rebuild did not read, and the next rebuild applied them, after the hiding was marked as applied.

**Fix.** Later rebuilds ignore the logs that a completed one did not read. See [final-rebuilds.md](../final-rebuilds.md).

**Test.** `TestFirstRebuildDecidesAFailedWrite`, and the model's saved schedule `seed-3376.txt`.

**Cost.** As in that file.
