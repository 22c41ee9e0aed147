# bare_mount_point_after_failed_start

**Found by** a model-run check of storage.

**Symptom.** A node that had started with a failed disk stored copies below its mount point once it was unmounted.

**Cause.** The mount point was noted only after a successful claim.

**Fix.** It is noted first, and known from the catalog; see [late_mount_deletes_fragments](late_mount_deletes_fragments.md).

**Test.** `TestDiskThatFailedAtTheStartLeavesNoBareMountPoint`.

**Cost.** None.
