# An interrupted format left the disk full

**Found by** the black-box check of disks and repair.

**Symptom** After `sudo vodstore storage format` was interrupted, the empty disk was `healthy` with 34% free, for good.

**Cause** The reservation briefly allocates all free space in `arena/`, which got its owner only after success. The node could not remove root's temporary files.

**Fix** `arena/` gets its owner before anything is allocated, and the node removes a temporary file that it may not truncate.

**Test** `TestInterruptedReservationLeavesADirectoryOfTheOwner`, which failed without the fix. The script passes.

**Cost** None. A disk that an earlier release has left in this state needs `chown -R` and a restart of its node.

**What failed** Nothing that was run.
