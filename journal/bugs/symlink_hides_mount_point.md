# symlink_hides_mount_point

**Found by** a model-run check of the operator's tools.

**Symptom.** A data directory was a symbolic link to a subdirectory of a disk, and that subdirectory also existed below the mount point. After the disk was unmounted, it was reported `healthy`, and the node wrote to the parent file system.

**Cause.** The node searched for the mount point among the link's ancestors instead of its target's, so it recorded none.

**Fix.** It resolves symbolic links first, also for configured mounts. A disk counts as unmounted if the present mount point is an ancestor of the recorded one, so a link may still be moved to another disk.

**Test.** `TestSymbolicLinkBelowAnUnmountedDiskIsRefused`.

**Cost.** One `lstat` for each element of the path in each probe.
