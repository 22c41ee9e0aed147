# s3_commit_aborted_by_delete

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A commit whose entry was deleted just before its last transaction got 503.

**Cause.** The delete aborts the commit's upload, which the commit took for an outage.

**Fix.** After a 503, a commit that can no longer succeed checks for its withdrawal, and then gets 409.

**Test.** `TestEndpoint/DeleteDuringCommit` in `test/s3` sweeps the delete's time and refuses a 503, but meets that interval only by chance.

**Cost.** Two catalog calls after a failed commit.

**What failed.** Nothing.
