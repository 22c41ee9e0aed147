# purged_copy_destroys_retained_version

**Found by** a model-run tester of the fix of [interrupted_copy_counts_as_purge](interrupted_copy_counts_as_purge.md).

**Symptom** A standby lost its catalog during a copy and was promoted. After `catalog purge` of the ambiguous copy, the failback destroyed that retained version on the former primary.

**Cause** Only a standby omitted the record of that removal.

**Fix** A promoted site omits it too until the failback, which copies the version again.

**Test** `TestPromotedSiteRecordsNoPurgeOfAnInterruptedCopy`, and the script.

**Cost** Files do not show whether the mirror or a client wrote them. If such a site purges a client's version whose markers are all on lost nodes, a salvage may offer that upload again (by reading).
Two attempts on the rebuild's fixture did not show that: the purge is refused while those nodes are up, because their markers prove the upload, and while they are down, because they have its files.
