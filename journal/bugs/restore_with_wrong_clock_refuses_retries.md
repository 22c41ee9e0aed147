# restore_with_wrong_clock_refuses_retries

**Found by** a model-run check of the core promises.

**Symptom.** After `catalog rebuild` on a machine whose clock was an hour ahead, retries got 409 `outcome_unknown`.

**Cause.** The incarnation, which derives from that clock, served as the time of the recovery.

**Fix.** The controller stores the cluster's time at the end of a rebuild. A first attempt after that time has a receipt.

**Test.** `TestRetryAfterARebuildIgnoresTheClockOfItsCommand`.

**Cost.** One more read for a retry that seems to precede the incarnation.

**What failed.** Nothing.
