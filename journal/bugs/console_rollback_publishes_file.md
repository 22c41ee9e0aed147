# console_rollback_publishes_file

**Found by** a model-run check of the console.

**Symptom** A rollback published a file that the saved list had omitted.

**Cause** The current version had never selected the file, so it did not count as withdrawn.

**Fix** See [withdrawn_file_stays_public](withdrawn_file_stays_public.md).

**Test** `TestHides/Rollback` in `test/operations`.

**Cost** None.
