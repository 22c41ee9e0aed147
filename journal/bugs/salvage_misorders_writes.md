# salvage_misorders_writes

**Open.** No fix was attempted.

**Found by** a model-run check of salvages.

**Symptom.** A salvage repeats a lost delete although a client has undeleted the video since. After a lost rollback and a lost upload, `vodstore rollback` publishes the version that was rolled back.

**Cause.** By reading, `lostHistory.listWrites` compares a lost delete with no later undelete, and `listVideoWrites` applies no superseded rollback.

**Test.** The script of this name in `test/repro`.
