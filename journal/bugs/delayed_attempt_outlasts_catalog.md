# delayed_attempt_outlasts_catalog

Open. It is fixed for an attempt that a gateway holds, but not for one that a proxy or the network holds.

**Found by** a model-run reading of the fix of [delayed_attempt_outlasts_receipt](delayed_attempt_outlasts_receipt.md).

**Symptom.** An attempt that a proxy or a paused gateway holds from before a loss of the catalog until after the rebuild applies again.

**Cause.** The key of its request was written after the backup, and no marker has it.

**Fix.** A gateway records when each attempt arrived. A request that it reads within 3 s after a pause of its process counts from the start of that pause, because it may have waited in a socket.
If a rebuild ended over 4 s after the arrival, or is still running, a first attempt needs an unchanged video, as a retry does.

**Test.** `TestFirstAttemptThatAGatewayHoldsAcrossARecoveryHasNoEffect`, `TestRequestThatIsReadAfterAPauseAcrossARecoveryHasNoEffect`. `TestFirstAttemptThatOutlastsTheCatalogHasNoEffect` is an expected failure.

**Cost.** One or two reads for a keyed write that takes over 4 s. For 3 s after a pause across a recovery, a new write can get 409 `outcome_unknown`.

**What failed.** Two designs were considered, and not built. A sending time in the request refuses clients with a wrong clock, and long uploads behind a buffering proxy. Request IDs in markers need a new kind of marker on every write.
