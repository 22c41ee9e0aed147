# A failed hide takes effect at a later rebuild

Fixed.

**Found by** seed 31537 of the model test with the trash.

**Symptom.** A hide during a rebuild gets 503. The rebuild is restarted, completes, and leaves the file public. A later rebuild hides it.

**Cause.** A new incarnation drops the keys of hidings, because the markers know whether each was applied. It keeps pending writes. The hide's marker was therefore published after the completed rebuild, for a key that no longer existed.

**Fix.** Before it takes the snapshots of the markers, a rebuild restores the key of each hiding that has a pending write. A write that is published before that scan has its markers in them, so the first completed rebuild applies the hide in either case.

**Rejected.** Dropping the pending write would leave a receipt whose retry acknowledges a hide without effect. Restoring the keys after the pass, which was the first attempt, misses a write that is published during it. Restoring them right before the pass landed first, and failed with seed 43173: the pass reads snapshots from the surveys.

**Tests.** `TestPendingHideIsDecidedByTheFirstCompletedRebuild`, `TestFailedHideIsDecidedByTheFirstRebuild`, and the saved schedule `pending-hide-at-a-second-incarnation.txt`.
