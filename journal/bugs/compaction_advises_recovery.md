# compaction_advises_recovery

**Found by** a model-run check of the operator's tools.

**Symptom.** A member once logged that the databases of healthy members differ, and advised `vodstore catalog recover`. Its next attempt succeeded.

**Cause.** By reading: any tie counted as a difference, also between checksums from before and after a compaction.

**Fix.** The advice needs two different checksums of the same revisions.

**Test.** `TestChecksumsOfDifferentRevisionsDoNotConflict` checks that rule.

**Cost.** None.

**What failed.** The tie was not reproduced on running members.
