# download_replaces_new_symlink

**Found by** a model-run check of earlier fixes.

**Symptom.** Without `--force`, `download` replaced a dangling symbolic link at its output path, created before or during the transfer.

**Cause.** Both checks for an existing file followed the link.

**Fix.** They use `os.Lstat`.

**Test.** `TestDownloadKeepsDanglingSymbolicLink`.

**Cost.** None.

**What failed.** Nothing.
