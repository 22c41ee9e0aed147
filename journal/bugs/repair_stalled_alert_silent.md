# VodstoreRepairStalled was silent while every repair failed

**Found by** a model-run check of operations.

**Symptom.** With 8 degraded videos, no completed repair and 176 failed ones, the alert was not even pending.

**Cause.** Its rule took any increase of `vodstore_controller_copies_total` for progress.

**Fix.** It counts only committed repairs.

**Test.** `TestRepairStalledAlertCountsOnlyCommittedRepairs`, which evaluates the rules with `promtool`.

**Cost.** None.
