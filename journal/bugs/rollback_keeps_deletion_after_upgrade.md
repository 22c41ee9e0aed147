# rollback_keeps_deletion_after_upgrade

**Found by** a model-run tester of the upgrade.

**Symptom.** v0.8.0 commits an S3 prefix. After the upgrade, a client commits a second version, deletes one of its keys and rolls back. The key stays deleted, and the next commit drops its file.

**Cause.** A snapshot of v0.8.0 has no order, so every staged deletion counted as one that had overlapped its commit, which still applies.

**Fix.** For such a snapshot, a rollback undoes every earlier deletion. The record has the rollback's order.

**Rejected.** The order of the snapshots, because a purge of the later version drops its snapshot, and would delete the key again.

**Test.** `TestRollbackToAVersionOfV080UndoesADeletion`, and the script. **Cost.** None.
