# A metadata member with a hung disk stayed ready

**Found by** a model-run check of the code's assumptions.

**Symptom.** A minute after the leader's disk hung, health was `ok` and there were two leaders. With two hung disks, health named the healthy member.

**Cause.** The status came from fields that etcd's Raft loop updates, and that loop was blocked in the log's write.

**Fix.** A replica serves or leads only while it has completed a linearizable read within 5 s. Each member also writes to its disk once a second, so that health can tell a hung member from one that waits for it.

**Test.** `TestLeaderWithHungLogDoesNotServe` and `TestHealthNamesOnlyMembersWithHungDisks`.

**Cost.** Two reads a second for each replica, and one `fsync` a second for each member.

**Wrong guess.** With the reads alone, two hung disks made health name all three members.
