# A failback repeats a takedown that has ended

**Found by** the model-run black-box check of the second site.

**Symptom.** After a planned switch, a withdrawal and a hide returned. After an expiry, a rolled-back video was withdrawn.

**Cause.** Every write of the last 15 s counted as unmirrored, and an expiry as a purge.

**Fix.** [The recorded base](../failback-base.md) has the orders of the takedowns that were applied, and a removal records an expiry.

**Test.** `TestResultOfAFailbackDependsOnNoClock`.

**Cost.** That of [the base](../failback-base.md#cost).
