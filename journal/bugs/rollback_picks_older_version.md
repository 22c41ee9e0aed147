# rollback_picks_older_version

**Found by** a model-run check of clients.

**Symptom.** After `--stream-lifetime` was lowered, `rollback` restored an older version than the last.

**Cause.** Retained versions were sorted by expiry.

**Fix.** They are sorted by commit order.

**Test.** `TestRetainedVersionsAreListedInCommitOrder`.

**Cost.** None.
