# Old disks repeat an epoch of the controller

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** On disks that lacked only elections, the catalog opened. The nodes rejected the controller, health called every video unplayable, and nothing was repaired.

**Cause.** An election has no marker, so the comparison passed.

**Fix.** The nodes report their fence, and the revision of the registry. A disk that precedes either is refused. See [the design](../old-catalog-disks.md).

**Test.** `TestDisksThatLackOnlyAnElectionOrANodeAreRefused`.

**Cost.** Such disks need a forced recovery. Each change of the registry costs each disk one synchronous write of 32 bytes for each shard.
