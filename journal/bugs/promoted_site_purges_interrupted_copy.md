# promoted_site_purges_interrupted_copy

**Open. Found by** reading, during the fix of [interrupted_copy_counts_as_purge](interrupted_copy_counts_as_purge.md). The test shows the recorded removal. The failback was not run.

**Symptom** `catalog purge` on a promoted site records the removal of a copy that the mirror had not finished. A failback takes that for a purge of the former primary's version.

**Cause** On a primary, an ambiguous version can be a client's upload, whose purge must outlast a salvage. Its files do not show whether the mirror wrote them.

**Not built** Omitting the removal until the failback would let a salvage restore a client's version that the operator has purged.

**Test** `TestPromotedSiteRecordsNoPurgeOfAnInterruptedCopy` is an expected failure.
