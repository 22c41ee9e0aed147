# A write right after a rebuild gets 503

Fixed.

**Found by** seed 40549 of the model test with the trash.

**Symptom.** The last storage nodes register, and the rebuild completes at once. A delete then gets 503, and stays pending, although all nodes are up.

**Cause.** A gateway polls the registry every 200 ms, or every few seconds in a large fleet. It sent the markers only to the 3 nodes that it knew.

**Fix.** After too few markers, a gateway reads the registry, and repeats them once if that has changed.

**Test.** `TestWriteAfterARebuildReloadsAnOutdatedRegistry`.
