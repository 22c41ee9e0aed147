# growing_file_is_stored_truncated

**Found by** a model-run check of earlier leads.

**Symptom.** `upload` of a file that was still being recorded stored its start, and succeeded.

**Cause.** The size was read once.

**Fix.** Before it sends the last bytes, the command compares the size and modification time of each file, and fails without a commit. It [keeps comparing](grown_file_leaves_truncated_video.md) until the response.

**Test.** `TestAccess/GrowingFile`.

**Cost.** A file that is only touched fails too. A change that the commit precedes leaves the version in place, with an error. A writer that is idle for the whole command cannot be detected.
