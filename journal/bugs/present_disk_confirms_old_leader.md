# A present disk confirms a leader on an old one

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** After the refusal of old disks, the operator started the present ones. Lookups alternated between 200 and 404, a deleted video started, acknowledged uploads were lost, and a member panicked.

**Cause.** The refused members had held an election, so their short logs had the higher term. The present disk followed that leader, passed the comparison with its own database, and so confirmed the others.

**Fix.** A refused replica is ranked by the position before its election, and stops and counts as empty beside a later log. Every replica compares itself. See [the design](../old-catalog-disks.md).

**Test.** `TestPresentDisksSupersedeRefusedOnes`, and the cases of refused disks in `startup_test.go`.

**Cost.** A minority of present disks needs a forced recovery. The file `.unconfirmed` has content, which v0.8.0 ignores.

**What failed.** Ranking every unconfirmed replica in that way. After a crash between the confirmations of two replicas, the first would have made the others count as empty.
