# concurrent_downloads_leave_empty_file

**Found by** a model-run check of the clients.

**Symptom.** Two downloads to one output both succeeded, and left an empty file.

**Cause.** The lock opened the partial file's path again, and created it if the other download had just renamed it.

**Fix.** The lock creates nothing, and the path must still name the opened file once it is held.

**Test.** `TestPartialFileThatWasRenamedIsNotLocked`.

**Cost.** None.
