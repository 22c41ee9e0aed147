# A failback trashes an upload through a gateway with a slow clock

**Found by** the model-run black-box follow-up check.

**Symptom.** The new primary's upload was in the trash, with a conflict.

**Cause.** `CreatedAt` came from the gateway's clock, and the merge compared it with the promotion and the delete.

**Fix.** [The recorded base](../failback-base.md) lists the shared versions, so the merge compares no creation time with another clock. `CreatedAt` is now the cluster's time.

**Test.** `TestResultOfAFailbackDependsOnNoClock` has the same writes under skews of 3 hours.

**Cost.** That of [the base](../failback-base.md#cost).
