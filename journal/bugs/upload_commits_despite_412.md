# upload_commits_despite_412

**Found by** a model-run check of history.

**Symptom.** A conditional upload got a 412 that named its own version.

**Cause.** The commit read its intent and then the current record. A timed-out attempt was applied between the two reads.

**Fix.** The intent is read last, so a pending intent proves that the record is not that of this upload.

**Test.** `TestOutcomeOfATimedOutWriteIsExact` in the catalog.

**Cost.** None.
