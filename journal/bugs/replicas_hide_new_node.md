# Read replicas kept a new node from being filled

**Found by** a reading during the black-box check of disks and repair. A trial reached 48 replicas, where about 52 were needed.

**Symptom** In a package test, a node with replicas and no fragment got no rebalancing.

**Cause** A node counts as new below a quarter of its share of the copies, and that count included replicas. The scrub had the opposite mistake: its minimum rate omitted the bytes of the replicas that it reads.

**Fix** Nodes report their number of replicas, which rebalancing subtracts. The scrub's rate follows all bytes of its disk.

**Test** `TestNewNodeThatHasOnlyReplicasIsFilled`, which failed without the fix. The scrub's rate has no new test.

**Cost** One field in a node's status. A disk with many replicas is scrubbed faster under load, as its 30 days require.

**What failed** Nothing that was run.
