# restore_forgets_mount_points

**Found by** a model-run check of the operator's tools.

**Symptom.** During a restore, 5 nodes started before their disks were mounted, and stored uploads below the bare mount points. After the mounts those were unreadable.

**Cause.** Only the catalog had the mount points. Backups omitted them, because running nodes record them again, but a restore stops all nodes.

**Fix.** Backups include them. For a rebuild without a backup, or with one that is older than a disk, each node writes them to all its disks and to 8 nodes of its roster.
A starting node takes a path that the catalog lacks from its disks. One without any disk writes nothing until the rebuild has ended, and then asks the other nodes if the rebuild lists it as unread.

**Test.** `TestRestoreKeepsMountPoints`, `TestBareMountPointIsRefusedAfterARebuildWithoutABackup`, `TestNodeWithoutItsOnlyDiskLearnsTheMountPointFromItsPeers`.
On separate processes with real mounts, three late nodes wrote below their mount points before the fix, and none after it.

**Cost.** One more key in the backup, about 9 small files on each disk, and 8 calls an hour for each node. As after a restore, an unmounted disk now makes its node unread in a rebuild, instead of emptied.
A node on empty directories that takes an unread node's name waits while no record is found and more than 4 storage nodes do not answer.

**What failed.** The roster was rejected as the carrier: with 1,800 nodes of 12 disks it would have 2 MB, on every disk. A copy on the node's own disks alone misses the usual case, in which all mounts are late.
A node with one disk cannot wait for its peers, because a rebuild may need it, and they may be waiting too.

By reading, the peers are not asked if an outdated directory of the node lies below the mount point. A node that has run only v0.6.0 has no record, as at a [first start](first_start_accepts_bare_mount_point.md).

**Still open.** A model-run check of the fix found, on separate processes, two restores after which a late node writes below its mount point. Neither happens with a later backup.

- The backup is from v0.6.0, and the node lacks all its disks. The backup registers the node, so it does not ask its peers. It cannot wait for them, because the rebuild may need it.
- The directory moved to a disk after the backup. The catalog's entry takes precedence over the newer copy on the node's other disks. `TestBareMountPointIsRefusedAfterARestoreOfAnOutdatedBackup` is an expected failure.
