# hide_lost_in_forced_recovery

**Found by** a model-run check of recovery.

**Symptom.** A hide that was acknowledged during a forced recovery had no effect after the rebuild.

**Cause.** Between the closing of a shard and the new incarnation, the rebuild's state is still the old one. The gateway took the rebuild for finished, applied the hiding to a catalog without the video, and marked it as applied.

**Fix.** In a closed shard a hiding stays pending.

**Test.** `TestHidingBeforeTheIncarnationOfAForcedRecoveryIsApplied`.

**Cost.** None.
