# Concurrent token commands undid a revocation

**Found by** a model-run check of operations.

**Symptom.** Eight `credentials token revoke` commands exited with 0, and a revoked token could still delete.

**Cause.** Each command read, edited and replaced the file without a lock.

**Fix.** Adding, revoking and rotating hold a `flock` of the directory.

**Test.** `TestConcurrentEditsLoseNoRevocation` in `credentials`.

**Cost.** None.
