# restore_forgets_mount_points

**Found by** a model-run check of the operator's tools.

**Symptom.** During a restore, 5 nodes started before their disks were mounted, and stored uploads below the bare mount points. After the mounts those were unreadable.

**Cause.** Backups omitted the mount points, because running nodes record them again. A restore stops all nodes.

**Fix.** Backups include them. After a rebuild without a backup, a node knows only the configured mounts, as at its first start.

**Test.** `TestRestoreKeepsMountPoints`.

**Cost.** One more key in the backup for each storage node.

**What failed.** Without a backup, a mount that no file configures is still forgotten: `TestBareMountPointIsRefusedAfterARebuildWithoutABackup` is an expected failure.
The bare mount point then looks like a replaced disk. The evidence would have to be copied to other nodes, which was not built. The node [keeps its ID](unmounted_node_gets_new_id.md).
