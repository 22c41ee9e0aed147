# known_unreadable_version_becomes_current

**Found by** a model-run check of recovery.

**Symptom.** A second rebuild made a failed upload current, of which drains had left 7 fragments.

**Cause.** The markers of a write that got 503 stayed on the 4 nodes that a rebuild did not read, and the next rebuild applied them.

**Fix.** Later rebuilds ignore the logs that a completed one did not read. See [final-rebuilds.md](../final-rebuilds.md).

**Test.** `TestFirstRebuildDecidesAFailedWrite`, and the model's saved schedule `seed-6918.txt`. `seed-7415.txt` and `seed-7805.txt` once failed in the same way, but pass without the fix.

**Cost.** As in that file.
