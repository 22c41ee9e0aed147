# download_replaces_file_without_force

**Found by** a model-run check of the clients.

**Symptom.** Two overlapping downloads of different videos to one output both succeeded, and the later one replaced the other's file without `--force`.

**Cause.** The output was checked only before the transfer.

**Fix.** Without `--force`, the output is created as a hard link of the partial file, which fails if it exists.

**Test.** `TestDownloadKeepsAFileThatWasCreatedMeanwhile`.

**Cost.** On a file system without hard links, the last check and the rename are two steps.
