# A node without any mounted disk accepts a bare mount point after a rebuild (open)

**Found by** a review of the fix of [bare_mount_point_accepted_after_rebuild](bare_mount_point_accepted_after_rebuild.md).

**Symptom** If none of a node's disks is mounted at its first start after a rebuild without a backup, it stores fragments on the parent file system. It needs `--auto-format`, or a mount point that was formatted before its first mount.

**Cause** Neither the catalog nor any reachable disk of the node has its mount points.

**Fix** None. Only other nodes could keep them. The roster could carry them, but a blank node would have to wait until a rebuild has read the rosters, while the rebuild may wait for that node. [An earlier version](../explicit-identity.md) of that mechanism had 330 lines.

**Test** `test/repro/bare_mount_points_of_whole_node.py`, an expected failure.

**Cost** None.

**What failed** That design was only read through, not built. Refusing every blank directory outside a mount after a rebuild would refuse the emptied directories of local clusters too.
