# recovered_idle_disk_counts_as_slow

**Open. Found by** reading, during the work on [unequal disks](../unequal-disks.md).

**Symptom.** A disk recovers from a slowdown while its node is under 5% busy. It keeps its low speed in the placement of read replicas until the node is busier.

**Cause.** An idle node's model is ignored if it is 25% faster than the last, because a cache may have served its few operations.

**Attempt.** Accepting such a model unless it is also faster than the typical disk fixes this, and fails `TestIdleNodeKeepsItsSpeedWhileACacheServesIt`: a slow disk with half of its reads cached reports the same model.
That error would overload a disk, and this one only leaves it underused. A fix needs the node to report which operations have reached the disk.

**Test.** `TestIdleNodeRegainsItsSpeedAfterASlowdown` is expected to fail.
