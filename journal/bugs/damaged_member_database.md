# Restarts copied one member's damaged record to all members

**Found by** a model-run check of the code's assumptions.

**Symptom.** With one inverted bit in one of three databases, 66 of 600 lookups returned a version that never existed. After a rolling restart, all did.

**Cause.** Nothing verified a database (see [diverged_member_loses_uploads](diverged_member_loses_uploads.md)), and a restarting member replaced its own by that of a random member.

**Fix.** Besides those checksums, a member copies only from one that a second member agrees with, unless it reaches only one (`server/comparison.go`). Members of v0.6.0 have no checksums, so they are compared by etcd's hash;
otherwise the upgrade's own restarts could spread old damage. If two sources differ, the restarting member's own disk decides. If it cannot, the member waits and says so.

**Test.** `TestRunningMemberWithholdsDamagedEntry`, `TestDamageFromBeforeChecksumsIsOutvoted`, `TestInstallAcceptsOnlyIntactContent` and `TestOnlyIntactRaftSnapshotReachesEtcd`.

**Cost.** etcd's hash delays a shard's writes for one pass over its database. It is used only during the upgrade, during a compaction, or when the checksums give no agreement.
