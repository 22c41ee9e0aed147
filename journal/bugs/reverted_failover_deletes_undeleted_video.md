# The merge after a reverted failover deletes a video

**Found by** a model-run tester of the changes to the second site.

**Symptom.** A standby was promoted and demoted again, while the primary kept its role. The merge moved a video that the primary had undeleted to the trash, and displaced the standby's uploads.

**Cause.** The primary used its peer's [record of writes](../failback-base.md) only if it had been demoted itself. Otherwise it estimated from a promotion that had never happened.

**Fix.** It uses that record whenever the peer's promotion is the later one.

**Test.** `TestMergeAfterARevertedFailoverKeepsTheWritesOfBothSites`.

**Cost.** None.
