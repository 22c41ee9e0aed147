# purge_reports_version_that_survives

**Found by** a model-run check of history.

**Symptom.** A conditional purge and a concurrent rollback both succeeded, and the purge counted the version that had become current.

**Cause.** The gateway checked the condition on a read, and reported that read.

**Fix.** The first batch of a purge is conditional on the current record, and the response counts the records that are gone. A rollback can still save a version of a later batch. It is then not counted, except in the response to a retry, which has the count at the commit.

**Test.** `TestPurgeChecksItsPreconditionInItsCommit`, `TestResumedPurgeKeepsVersionsThatWereReplacedLater`.

**Cost.** The first batch no longer runs beside the others.
