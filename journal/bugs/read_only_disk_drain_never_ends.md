# The drain of a read-only disk never ended

**Found by** the black-box check of disks and repair.

**Symptom** `node drain --disk --wait` never returned for a disk with an arena, or with one copy whose deletion had failed. Its markers were never copied.

**Cause** The drain evicted replicas by asking for unlimited free space, which punches holes in the arena. A deleted copy stays in the index while its file cannot be removed.

**Fix** The drain retires the replicas directly, and leaves the arena alone. While the disk's writes fail, it drops the deleted copies from the index. A listing removes their files if the disk recovers.

**Test** `TestReadOnlyDiskIsDrained` and `TestDrainLeavesTheArenaAlone`, which failed without the fix. Both modes of the script pass.

**Cost** None. A drained read-only disk still has all its files, so it must be wiped, as any other.

**What failed** Nothing that was run.
