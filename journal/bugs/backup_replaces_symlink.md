# backup_replaces_symlink

**Found by** a model-run check of the operator's tools.

**Symptom.** `catalog backup` replaced a symbolic link at its output path and reported success. The link's target kept the earlier backup.

**Cause.** It renamed its temporary file to the given path.

**Fix.** It replaces the link's target, or creates it if its directory exists. It refuses a device or pipe, which the rename would destroy.
The credentials files share `ResolveOutputPath`, so they also follow a dangling link. `download --force` still replaces a link.

**Test.** `TestCatalogBackupKeepsSymbolicLink`.

**Cost.** The target's directory must be writable.

**Rejected.** `filepath.EvalSymlinks` fails for a dangling link, so the first backup would still replace it.

**Another case.** `catalog backup - | ssh …` succeeded, piped only its message, and created a file named `-`. That argument is now refused (`TestCatalogBackupRefusesStandardOutput`).
