# late_mount_deletes_fragments

**Found by** a model-run check of storage.

**Symptom.** A node that started before its disk was mounted received repairs below the mount point, and deleted the originals when the disk appeared.

**Cause.** A directory was known by its path. Nothing remembered a mount point across a restart, and deletions that one directory had received were applied to the next.

**Fix.** `storage.json` has a random directory ID, and the catalog keeps each directory's ID and nearest mount point. Without that mount, only the same directory is accepted. A directory gets a new ID on a new mount point, so that a stale original below it differs. A changed ID or mount point is a replaced disk, whose files the audit judges anew.

**Test.** `TestRestartedNodeRefusesABareMountPoint`, `TestOriginalOfADirectoryCopiedToADiskIsRefused`, `TestDirectoryBelowAnUnmountedDiskIsRefused`, `TestDeletionsDoNotApplyToADiskThatIsMountedLater`.

**Cost.** A node opens and indexes its disks only once the catalog answers. One key for each node, which is not backed up; running nodes write it again after a restore.

For a first start and for bind mounts, see [first_start_accepts_bare_mount_point](first_start_accepts_bare_mount_point.md).
