# A failback undoes a takedown that was pending

**Found by** the model-run black-box follow-up check.

**Symptom.** A delete and a withdrawal were acknowledged after 30 s, and both videos played after the failback.

**Cause.** They kept the orders of their first attempts, which preceded the checkpoint by more than 15 s.

**Fix.** [The recorded base](../failback-base.md) replaces that comparison.

**Test.** `TestResultOfAFailbackDependsOnNoClock`.

**Cost.** That of [the base](../failback-base.md#cost).
