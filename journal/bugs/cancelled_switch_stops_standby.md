# A cancelled switch stops the standby

**Found by** the model-run black-box follow-up check.

**Symptom.** It answered with 503 until the mirror had compared all videos.

**Cause.** The promotion raised the epoch, so the standby ignored its checkpoints.

**Fix.** A promotion that only cancels a demotion keeps the epoch. If the epoch of the same primary does rise, the standby carries its lease and its checkpoints over.

**Test.** `TestCancelledSwitchKeepsTheLeaseAndTheCheckpoint`.

**Cost.** None.

**What failed.** A later start of the lease alone would still have ended it during a long comparison.
