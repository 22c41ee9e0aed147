# A power loss undid a backup and changes of credentials

**Found by** a model-run check of the operator's tools, by reading `catalog backup`. A search of the other renames gave the credentials.

**Symptom** After a power loss within seconds of the command, a confirmed backup was missing, a new credentials directory had no identity, and a renewed certificate was the old one. Revoking a token writes its file in the same way.

**Cause** `renameio` syncs the file, but not its directory. The nodes' callers did that themselves; these two did not.

**Fix** Both sync the directory, and `init` also its parent.

**Test** `TestFilesOfCommandsSurviveAPowerLoss` runs the three commands on a loop device. Each failed before.

**Cost** One `fsync` for each file. A backup to a directory that its user cannot read syncs the whole file system.

**What failed** The first test called the fault tests' wrapper for nodes instead of the executable. With the first fix, a backup to a directory of mode 1733 exited with 1 after it was written (`TestEntryOfUnreadableDirectoryIsSynced`).
A model-run check then found that `init` failed in a mounted directory whose parent's file system has no `fsync`. These commands now accept `EINVAL` for a directory (`TestCreateAcceptsAParentWithoutFsync`).
