# A failback undoes an undelete

**Found by** the model-run black-box check of the second site.

**Symptom.** The video was deleted on both sites, without a conflict.

**Cause.** The checkpoint's time advanced while the undelete awaited its bytes or the comparison, and the merge took every earlier write for mirrored.

**Fix.** [The recorded base](../failback-base.md) is what the standby had, whatever the checkpoint says.

**Test.** `TestResultOfAFailbackDependsOnNoClock`.

**Cost.** That of [the base](../failback-base.md#cost).
