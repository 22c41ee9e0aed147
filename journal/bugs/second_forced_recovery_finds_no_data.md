# A second forced recovery found no data

**Found by** a model-run check of operations.

**Symptom.** `catalog recover` advised a restore although the surviving member had the whole catalog.

**Cause.** That member had started empty in an earlier recovery, and still reported the position from its start.

**Fix.** Once it has caught up, it reports its running position.

**Test.** `TestForcedRecoveryFromMemberThatStartedEmpty`.

**Cost.** None.
