# A version that is replaced before its copy never reaches the standby

**Found by** the model-run black-box check of the second site.

**Symptom.** Its streams, its MP4 link and its rollback got 404 on the promoted site.

**Cause.** Only the current and a conflicting version counted as missing.

**Fix.** The replaced versions follow the current one in the same transfer, in a failback too. One that the standby's operator has purged is not copied again. A checkpoint of v0.8.0 causes one comparison, during which the lease is renewed.

**Test.** `TestResultOfAFailbackDependsOnNoClock`, and the comparison of all versions in the seeded histories.

**Cost.** The standby stores as many retained versions as the primary, and `--wait-mirrored` waits for them. Health warns if that one comparison takes over 15 minutes.
