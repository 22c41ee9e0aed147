# read_fault_in_write_closes_sole_member

**Found by** a model-run check of the fix for [transient_damage_closes_sole_member](transient_damage_closes_sole_member.md).

**Symptom.** A sole member that read one wrong byte during a write needed a restore or a rebuild.

**Cause.** The write's possibly wrong result was committed, so the damage had to be stored with it.

**Fix.** The commit hook rolls back that transaction and all later ones. The next start verifies the file, and applies the entries again from the Raft log.

**Test.** `TestRestartAfterTransientDamageHasTheRightContent`.

**Cost.** One more assumption about etcd, in `version_test.go`. If etcd takes its periodic snapshot in the 200 ms before the replica stops, the next start still refuses the database.

**What failed.** Reading again in place would help only with a fault that lasts microseconds.
