# A purge misses a version that only the standby has

**Found by** the model-run black-box check of the second site.

**Symptom.** The standby served it after the purge on the primary.

**Cause.** A purge is mirrored by the names of its versions.

**Fix.** The failback [copies replaced versions](replaced_version_is_not_mirrored.md), and a standby moves each retained version that its primary does not know to the trash.

**Test.** `TestResultOfAFailbackDependsOnNoClock`, `TestStandbyServesNoVersionThatThePrimaryLacks`.

**Cost.** None.
