# rollback_after_conversion_does_nothing

**Found by** a model-run check of operations.

**Symptom.** After `convert`, `rollback ID` succeeded and changed nothing.

**Cause.** It chose the first retained record, which was the earlier layout of the current version.

**Fix.** It chooses the first record of another version.

**Test.** `TestRollbackSkipsTheEarlierLayoutOfTheCurrentVersion`.

**Cost.** None.
