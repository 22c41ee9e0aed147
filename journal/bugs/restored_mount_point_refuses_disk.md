# restored_mount_point_refuses_disk

**Found by** a model-run check of the fix of [restore_forgets_mount_points](restore_forgets_mount_points.md).

**Symptom.** After the backup, a node was removed and installed again under its name, without a mount. After the restore it refused to start on its own data.

**Cause.** The backup had the mount point of the removed node.

**Fix.** Each recorded directory has its node's ID, and does not apply to a directory with a higher one.

**Test.** `TestMountPointOfAnEarlierNodeRefusesNoDirectoryOfItsSuccessor`.

**Cost.** One field for each directory.

**What failed.** By reading, a disk that was both replaced and moved to the parent file system after the backup still needs another path. It cannot be told from an outdated directory below the mount point.
