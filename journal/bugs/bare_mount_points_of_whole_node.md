# A node without any mounted disk accepts a bare mount point after a rebuild (open)

**Found by** a review of the fix of [bare_mount_point_accepted_after_rebuild](bare_mount_point_accepted_after_rebuild.md).

**Symptom** If none of a node's disks is mounted at its first start after a rebuild without a backup, it stores fragments on the parent file system. It needs `--auto-format`, or a mount point that was formatted before its first mount.

**Cause** Neither the catalog nor any reachable disk of the node has its mount points.

**First review** Only other nodes could keep them. The roster could carry them, but a blank node would have to wait until a rebuild has read the rosters, while the rebuild may wait for that node. [An earlier version](../explicit-identity.md) of that mechanism had 330 lines.

**Script** `test/repro/bare_mount_points_of_whole_node.py`.

**What failed** That design was only read through, not built. Refusing every blank directory outside a mount after a rebuild would refuse the emptied directories of local clusters too.

## A file outside the disks

**Fix** A node also writes its mount points to systemd's state directory, or else to the credentials directory. It uses them if the catalog has none and is of another incarnation. In the same incarnation the node was removed, and its successor inherits nothing.

**Test** `TestBareMountPointOfTheOnlyDiskIsRefusedAfterALossOfTheCatalog` and the script, which now passes.

**Cost** One small write at each start. A node that is removed, and installed again without its mount after a later rebuild, needs another path or the removal of that file, which its log names.

**Still open** if neither directory is writable and persistent, as in some containers. The node warns of the first. It then has no input that differs from an emptied directory's. The subtest `WithoutAWritableDirectory` is the expected failure.
