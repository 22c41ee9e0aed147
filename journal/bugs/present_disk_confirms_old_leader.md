# A present disk confirms a leader on an old one

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** After the refusal of old disks, the operator started the present ones. Lookups alternated between 200 and 404, a deleted video started, acknowledged uploads were lost, and a member panicked.

**Cause.** The refused members had held an election, so their short logs had the higher term. The present disk followed that leader, passed the comparison with its own database, and so confirmed the others.

**Fix.** An unconfirmed replica is ranked by the position before its election. Beside a later log it stops, and starts empty or copies the shard. Every replica compares itself. See [the design](../old-catalog-disks.md).

**Test.** `TestPresentDiskSupersedesRefusedOnes`, `TestPresentDiskSupersedesOldOnesThatAwaitTheStorageNodes`, and the cases of refused disks in `startup_test.go`.

**Cost.** A crash between the confirmations of two replicas can cost a needless copy. The file `.unconfirmed` has content, which v0.8.0 ignores.

**What failed.** Ranking only refused replicas in that way. If the storage nodes were still down, the present disk followed the old leader as before, and panicked in one of four runs.
