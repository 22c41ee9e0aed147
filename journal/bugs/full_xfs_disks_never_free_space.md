# full_xfs_disks_never_free_space

**Found by** a model-run check of the core.

**Symptom.** On XFS, another program filled the disks right after marker logs of 15 MB were compacted. Deletes got 503, and no file was removed.

**Cause.** The compaction skipped the log's reserve, because `st_blocks` included a speculative preallocation that XFS releases at close.

**Fix.** A compaction and `ReserveSpace` allocate the reserve unconditionally.

**Test.** `TestReserveDisregardsOtherAllocatedBlocks` covers `ReserveSpace`. The compaction's case needs XFS, and was checked on a loop device.

**Cost.** One `fallocate` for each of them.

**What failed.** Nothing.
