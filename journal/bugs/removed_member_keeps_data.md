# A removed member still has its replicas when the command returns

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** A script stopped the member once `catalog members --remove` had returned. Its directory still had the whole catalog.

**Cause.** The member deletes a replica at its next survey, and the change had no step for that.

**Fix.** The plan keeps the addresses of the last removal, and a reachable member with a removed replica is a pending step.

**Test.** `TestChangeIsPendingUntilARemovedMemberHasDeletedItsReplica`.

**Cost.** While a removed member is silent, `catalog members` waits 1 s for it.
