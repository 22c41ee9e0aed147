# s3_move_without_trash_loses_keys

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** With `--trash-retention 0`, `aws s3 mv --recursive` of a committed prefix left 10 of 123 files.

**Cause.** The other keys are read from the version in the trash, and the delete of the entry erases that version.

**Fix.** If other keys remain, a gateway without a trash moves the video to the trash for 24 hours, and marks the record `AwaitsErasure`.
The delete of the last key erases it, and so do a commit that replaces the keys and a delete through `/v1/`. A compaction completes an erasure that a crash has interrupted.

**Test.** `TestKeysOutlastTheEntryWithoutTrash` in `test/s3`, which was an expected failure.

**Cost.** After the delete of only the entry, the bytes of all versions stay for 24 hours, and an undelete is possible. The record has one more field (level 6).

**What failed.** A plain minimum retention was rejected, because the setting promises that a delete erases.
