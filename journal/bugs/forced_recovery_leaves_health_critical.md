# forced_recovery_leaves_health_critical

**Found by** a model-run check of the operator's tools.

**Symptom.** After a forced recovery at new addresses, health reported 2 of 3 members down, although all served.

**Cause.** Gateways probed the addresses of their start.

**Fix.** See [moved_members_block_rebuild](moved_members_block_rebuild.md).

**Test.** `TestRunningClientFollowsAMemberToItsNewAddress`.

**Cost.** None beyond that fix.

**What failed.** Nothing.
