# One wrong read closed a sole metadata member forever

**Found by** a model-run check of the fix for [damaged_member_database](damaged_member_database.md). It was in no release.

**Symptom.** A scrub read one wrong byte, as after a fault of the page cache. The member refused its database at each later start, although the file was intact. Only a restore or a rebuild remained.

**Cause.** Each commit stored any damage that the replica had found. That is needed only if a write has read the damaged entry, because its result may be wrong under a valid checksum.

**Fix.** `checkedBackend` stores only that damage, and a difference from the majority. Other damage still stops the replica, and the next start verifies the database again.

**Test.** `TestSoleMemberRestartsAfterTransientReadFault` and `TestRestartAfterTransientDamageHasTheRightContent`.

**Cost.** One more assumption about etcd, in `version_test.go`. A sole member needs a restart.
