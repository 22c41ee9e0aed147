# A clock that is ahead turns a write into a conflict

**Found by** the model-run black-box check of the second site.

**Symptom.** The only write, an upload to the former primary, was merely retained.

**Cause.** A mirrored order after the time of the promotion passed for a local write.

**Fix.** [The recorded base](../failback-base.md) shows which site has written.

**Test.** `TestResultOfAFailbackDependsOnNoClock`, `TestSeededHistoriesWithClockSkew`.

**Cost.** That of [the base](../failback-base.md#cost).
