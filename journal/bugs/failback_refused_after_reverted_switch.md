# A failback is refused after a reverted switch

**Found by** a model-run tester of the operator's tools.

**Symptom.** The mirror advised `--take-over`, which discarded writes and takedowns without a conflict.

**Cause.** It recognized a pair only by the source's peer and a higher epoch, and a cancelled switch gave both sites the same epoch.

**Fix.** A promotion that only cancels a demotion keeps the epoch. A standby that names the source is merged. Of equal epochs, the site that has followed the other succeeds it, and otherwise the mirror asks for `site demote`.

**Test.** `TestFailbackAfterARevertedSwitch`, `TestFailoverAfterCancelledSwitches`.

**Cost.** After a cancelled switch, each write of that site has one more read.
