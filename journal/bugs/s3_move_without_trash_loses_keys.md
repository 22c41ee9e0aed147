# s3_move_without_trash_loses_keys

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** With `--trash-retention 0`, `aws s3 mv --recursive` of a committed prefix left 10 of 123 files.

**Cause.** The other keys are read from the version in the trash, and the delete of the entry erases that version.

**Fix.** None; the bug is open. `docs/s3.md` advises a copy before the delete.

**Test.** `TestKeysOutlastTheEntryWithoutTrash` in `test/s3`, an expected failure.

**Cost.** None.

**What failed.** A minimum retention was rejected, because the setting promises that a delete erases. The version would have to last exactly until the delete of its last key.
