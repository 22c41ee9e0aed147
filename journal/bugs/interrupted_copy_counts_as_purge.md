# interrupted_copy_counts_as_purge

**Found by** a model-run tester of the second site.

**Symptom** The mirror was killed during a copy, the primary replaced that version, and the standby lost its catalog. The mirror never copied the retained version, and after a switch destroyed it on the former primary.

**Cause** The rebuild [recorded a removal](failed_commit_loses_objects_after_rebuild.md) of the aborted copy, which the mirror took for a purge by the standby's operator.

**Fix** That of the other bug. By reading, `catalog purge` did the same for a copy that the loss had left ambiguous. On a standby it now records no removal without a commit order. A standby adopts nothing.

**Test** `TestRebuildRecordsNoRemovalOfAnAbortedUpload`, `TestStandbyRecordsNoPurgeOfAnInterruptedCopy`, and the script.

**Cost** One read of the site's role for each purged ambiguous version. A purge after the site's promotion was [a bug too](purged_copy_destroys_retained_version.md).
