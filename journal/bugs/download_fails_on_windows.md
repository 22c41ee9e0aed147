# download_fails_on_windows

**Found by** a model-run check of the clients.

**Symptom.** Under Wine 8, the Windows build failed every download to a file with a sharing violation. With `--force` it never wrote the output.

**Cause.** The command renamed or removed the partial file while it was open. By reading, Windows and SMB would also refuse its reads and writes, because their locks are mandatory and a second descriptor held the lock.

**Fix.** The partial file's own descriptor holds the lock. On Windows it is closed before the rename or removal.

**Test.** `TestDownloadLocksAndThenRemovesItsPartialFile`, which shows the bug only in a Windows build. CI runs none. The fix was checked under Wine, not on Windows or SMB.

**Cost.** None.
