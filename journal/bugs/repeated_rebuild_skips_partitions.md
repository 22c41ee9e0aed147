# repeated_rebuild_skips_partitions

**Found by** a model-run check of recovery.

**Symptom.** After a second `catalog rebuild` during a rebuild, the catalog opened without half of its videos.

**Cause.** The command reset the state before it deposed the controller, which then wrote its progress into the new state.

**Fix.** Both change in one transaction. See [interrupted_rebuild_deletes_upload](interrupted_rebuild_deletes_upload.md).

**Test.** `TestFirstWriteOfAnIncarnationDeposesTheController`. The original script filled the marker logs by repeating purges, which no longer repeat their markers. Its replacement in `test/repro/recovery` repeats the lines of the logs instead.

**Cost.** None.
