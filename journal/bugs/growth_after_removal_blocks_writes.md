# growth_after_removal_blocks_writes

**Found by** a model-run tester of the fixes, before any release had it.

**Symptom.** One dead node of 60 was removed, 48 were added, and a zone failed. Every overwrite and delete got 503.

**Cause.** The first fix of [removed_zone_blocks_writes](removed_zone_blocks_writes.md) joined the former and the present range in one list. Every added node lengthened it, while its limit stayed: the mistake that it had just fixed for removed nodes.

**Fix.** A write checks each range against its own limit. A former one has only the nodes that existed at the retirement.

**Test.** `TestGrowthAfterARemovalDoesNotLowerTheToleranceOfOutages` failed before. `TestWriteAndEvidenceExcludeEachOtherAtEveryStepOfAReplacement` checks the safety with several former ranges.

**Cost.** A write walks the ring once for each distinct roster limit among the leased nodes.
