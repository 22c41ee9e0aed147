# console_selects_other_server

**Found by** a model-run check of the console.

**Symptom** After `storage-1` was removed, its panel became that of `storage-10`. A late dialog opened beside another server's panel.

**Cause** Every refresh matched the selection as a part of a name.

**Fix** Only a search does so, and a drain's dialog opens only if the selection is unchanged.

**Test** `TestOutdatedActions/RemovedServer` in `test/console`. The late dialog has no test.

**Cost** None.
