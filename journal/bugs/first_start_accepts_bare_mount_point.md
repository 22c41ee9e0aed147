# first_start_accepts_bare_mount_point

**Found by** a model-run check of earlier fixes, by reading. It was then reproduced with real mounts.

**Symptom.** At its first start, or behind a bind mount, a storage node took a missing disk for a new one, and wrote to the parent file system.

**Cause.** The only evidence was the mount point of an earlier start. A first start has none, and a bind mount is a mount point with or without its disk.

**Fix.** No data directory is initialized while a mount that `/etc/fstab` or a unit in `/etc/systemd/system` configures for it is missing. The catalog also keeps which directory of its file system a bind mount shows. If `/data` has become `/mnt/disk/data`, that is the parent file system, where only the same directory is accepted.

Before `catalog restore` or `rebuild`, a node without any of its disks waits if the members are a [replacement](blank_nodes_open_empty_catalog.md), and a data directory or its nearest existing ancestor is empty.
It continues when a disk is mounted, or learns its mount points from its peers once the rebuild runs. On separate processes, 12 such nodes wrote to their bare directories before that change, and none after it.

**Test.** `TestBlankNodesDoNotOpenAReplacedCatalog`, `TestFirstStartRefusesAConfiguredMountThatIsMissing`, `TestBindMountOfABareMountPointIsRefused`, `TestMissingMountKeepsADirectoryInUse`, `TestReadMount`.
`TestFirstStartRefusesAnUnconfiguredMountThatIsMissing` is an expected failure.

**Cost.** A stale entry in `/etc/fstab` must be removed before a new directory is used below it. A replacement disk that is bound from a deeper directory than the old one needs another `--data-dir`.

**What failed.** A first start still has no evidence in a container, or if a script mounts the disk. Refusing the root file system, or two directories on one file system, would break the default configuration and `vodstore up`. The node writes there, and deletes nothing from the disk that appears.

Refusing an empty directory that is no mount point was implemented. The expected failure then passed, but no new cluster started on existing empty directories, as the shipped unit's `StateDirectory` is. It was discarded.

No rule can close the rest. Take two machines with the same flags, files, mount table and catalog. On one, a script mounts a disk a minute later; on the other, nothing ever does. The second is a documented
installation, which must store copies. The node's inputs are equal until the mount, so it stores them on the first too. A delay only moves the minute. Only the operator can supply the difference, by a configured mount.
A node that starts without any of its disks on an empty catalog, before `catalog restore` or `rebuild`, is in the same state unless the members are known to be a replacement.

**Closed** by [explicit formatting](../explicit-identity.md), which replaces the reading of `/etc/fstab` and the records on disks and peers. `TestFirstStartRefusesAnUnconfiguredMountThatIsMissing` is an ordinary test, and `TestStorageNodeUsesOnlyFormattedDirectories` runs the commands.
