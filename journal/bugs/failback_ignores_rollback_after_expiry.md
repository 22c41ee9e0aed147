# A failback ignores a rollback whose replaced version has expired

Open.

**Found by** seed 2086 of `TestSeededHistoriesOfOneVideo`, with `-histories 2500`.

**Symptom.** The former primary rolls an unmirrored upload back, and that upload expires before the failback. If the new primary has replaced the video, its version stays current, as it should, but no conflict is reported. If it has expired the earlier version too, both sites lose that.

**Cause.** The former primary's writes are its differences from [the base](../failback-base.md), and it has none. Only the retained upload had shown the rollback.

**Attempt.** The record of the expiry does not say whether it follows the base. The current version's commit order would, but the base stores it only for a restricted video.

**Test.** `TestFailbackKeepsARollbackWhoseReplacedVersionHasExpired` is expected to fail.
