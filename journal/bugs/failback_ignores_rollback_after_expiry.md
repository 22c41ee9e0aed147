# A failback ignores a rollback whose replaced version has expired

**Found by** seed 2086 of `TestSeededHistoriesOfOneVideo`, with `-histories 2500`.

**Symptom.** The former primary rolls an unmirrored upload back, and that upload expires before the failback. If the new primary has replaced the video, its version stays current, as it should, but no conflict is reported. If it has expired the earlier version too, both sites lose that.

**Cause.** The former primary's writes are its differences from [the base](../failback-base.md), and it has none. Only the retained upload had shown the rollback.

**Fix.** The base stores the current version's commit order, and a snapshot lists the versions that have expired since that version's last commit. A later commit, together with the expiry of a version that the base lacks, counts as a write of the version.

**Test.** `TestFailbackKeepsARollbackWhoseReplacedVersionHasExpired`, "rollback after both expiries" in `TestResultOfAFailbackDependsOnNoClock`, and the seed.

**Cost.** Two optional fields. An unmirrored change of the availability, followed by the expiry of a version that the promoted site has already lost, looks the same, and can add a conflict.
A change of the availability after the expiry hides the rollback, but is a write itself.

**What failed.** The record of the expiry alone does not say whether it follows the base.
