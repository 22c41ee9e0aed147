# wrong_clock_deletes_resumable_upload

**Found by** a model-run check of the core.

**Symptom.** A gateway whose clock stepped 25 h ahead deleted an active resumable upload.

**Cause.** Expiry compared the file's time with the wall clock.

**Fix.** Each write stamps the file with the cluster's time. An upload expires only once that time is known, and both it and the wall clock say so.

**Test.** `TestExpiryFollowsTheClusterTime`.

**Cost.** A gateway whose clock is behind keeps abandoned uploads for that much longer.
