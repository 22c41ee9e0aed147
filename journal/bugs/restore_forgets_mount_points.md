# restore_forgets_mount_points

**Found by** a model-run check of the operator's tools.

**Symptom.** During a restore, 5 nodes started before their disks were mounted, and stored uploads below the bare mount points. After the mounts those were unreadable.

**Cause.** Only the catalog had the mount points. Backups omitted them, because running nodes record them again, but a restore stops all nodes.

**Fix.** Backups include them. For a rebuild without a backup, or with one that is older than a disk, each node writes them to all its disks and to 8 nodes of its roster.
A starting node merges the catalog's entries with those on its disks, and the deeper mount wins. One without any disk asks the other nodes, during a rebuild or if the last one lists it as unread.
Unless a backup registers it, it first waits for the end of the rebuild. A mounted disk ends either wait.

**Test.** `TestRestoreKeepsMountPoints`, `TestBareMountPointIsRefusedAfterARebuildWithoutABackup`, `TestBareMountPointIsRefusedAfterARestoreOfAnOutdatedBackup`,
`TestNodeWithoutItsOnlyDiskLearnsTheMountPointFromItsPeers`, `TestNodeThatABackupRegistersLearnsTheMountPointFromItsPeers`.
On separate processes with real mounts, three late nodes wrote below their mount points before the fix, and none after it.

**Cost.** One more key in the backup, about 9 small files on each disk, and 8 calls an hour for each node. As after a restore, an unmounted disk now makes its node unread in a rebuild, instead of emptied.
A node on empty directories that takes an unread node's name waits while no record is found and more than 4 storage nodes do not answer.
If 6 or more blank nodes without a record wait for each other, the rebuild needs `declare-lost`.

**What failed.** The roster was rejected as the carrier: with 1,800 nodes of 12 disks it would have 2 MB, on every disk. A copy on the node's own disks alone misses the usual case, in which all mounts are late.
A node with one disk cannot wait for its peers at every start, because they may be waiting too.
The first fix trusted the catalog's entry and asked no peer for a registered node. A model-run check of it then had late nodes write below their mount points after the restore of a backup from v0.6.0, or from before a directory's move to a disk.

By reading, the peers are not asked if an outdated directory of the node lies below the mount point. A node that has run only v0.6.0 has no record, as at a [first start](first_start_accepts_bare_mount_point.md).
