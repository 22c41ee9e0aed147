# drain_read_only_disk

**Found by** a model-run check of storage.

**Symptom.** A node with a read-only disk stayed `draining` for good.

**Cause.** The audit listed the files that the disk could not remove, and retired them again.

**Fix.** An inventory omits deleted copies while their disk is unwritable.

**Test.** `TestDeletedCopyOnAReadOnlyDiskIsListedOnlyOnceItCanBeRemoved`.

**Cost.** None. Such a drain still retries the deletions for a minute.
