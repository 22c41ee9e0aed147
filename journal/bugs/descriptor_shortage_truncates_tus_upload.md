# descriptor_shortage_truncates_tus_upload

**Found by** a model-run check of assumptions about libraries.

**Symptom.** A `HEAD` during a shortage of file descriptors reset a resumable upload to offset 0.

**Cause.** `readCheckpoint` returned 0 for every error, and `GetUpload` truncated the file to that.

**Fix.** Only a missing or invalid checkpoint means 0. Any other error gets 503.

**Test.** `TestUnreadableCheckpointKeepsTheAcknowledgedBytes`.

**Cost.** None.
