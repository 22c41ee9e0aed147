# sandbox_hides_missing_mount

**Found by** a model-run check of the fix of [first_start_accepts_bare_mount_point](first_start_accepts_bare_mount_point.md).

**Symptom.** A new node wrote below a missing mount of `/etc/fstab` if the mount point was bound to itself, as by systemd's `ReadWritePaths`, or did not exist yet.

**Cause.** Any entry of the mount table counted as the disk, and only existing paths were looked up.

**Fix.** A directory that is bound to itself does not count as mounted. An absent path is resolved as far as it exists.

**Test.** `TestBareMountPointThatIsBoundToItselfIsMissing`, `TestAbsentMountPointIsDescribed`.

**Cost.** A new directory is refused below an entry of `/etc/fstab` that binds a directory to itself.

**What failed.** By reading, such a bind mount still counts as the disk if the parent file system is not mounted at `/`.
