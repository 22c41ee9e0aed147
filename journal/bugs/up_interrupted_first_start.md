# up_interrupted_first_start

**Found by** a model-run check of operations.

**Symptom.** After a first `up` was killed within 30 ms, the next one waited for `catalog init`.

**Cause.** Only the run that created the credentials initialized the members.

**Fix.** Each run does so while no storage node has a directory. Initialization keeps existing replicas.

**Test.** `TestFirstStartContinuesAfterItHasCreatedOnlyTheCredentials`.

**Cost.** None.
