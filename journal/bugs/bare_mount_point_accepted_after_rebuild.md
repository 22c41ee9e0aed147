# A node accepted a bare mount point after a rebuild

**Found by** the black-box check of disks and repair.

**Symptom** After a rebuild without a backup, a node whose disk was not mounted was `healthy`, and stored acknowledged fragments on the parent file system. It needs `--auto-format`, or a mount point that was formatted before its first mount.

**Cause** Only the catalog had the mount points.

**Fix** Every disk of a node has the mount points of all its directories in `state.json`. At a start, one of them counts if the catalog has none, or only an outer one, as an old backup may.

**Still open** for a node with all its disks unmounted, as [bare_mount_points_of_whole_node](bare_mount_points_of_whole_node.md).

**Test** `TestBareMountPointIsRefusedWithoutTheRecordOfTheCatalog`, which failed without the fix. Both modes of the script pass.

**Cost** One small write on each disk when a mount point or a directory changes.

**What failed** Nothing that was run.
