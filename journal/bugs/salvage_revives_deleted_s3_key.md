# A salvage stages a deleted S3 key again

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** A `PUT` was lost, and its absent key was deleted after the rebuild. The salvage stages the object.

**Cause.** The delete of an absent key left no record, and a commit or the erasure of an empty log dropped that of any other. So a lost single file or commit returned too.

**Fix.** For 90 days after a rebuilt catalog has lost a node, each delete also logs the hash of its key (`staging/deleted_keys.go`). The replay omits those keys, and deletes them from a lost commit, which takes the video down if one is its entry.

**Test.** `TestSalvageReplaysTheWritesOfKeysThatWereNotWrittenSince`, and `test/repro/salvage_revives_deleted_s3_key.py`.

**Cost.** In that time the delete of an absent key writes a pack, and an emptied directory keeps one. A log records 100,000 keys, and only for tokens with the scope `delete`. A lost video whose key was deleted plays between the salvage of its version and that of its log.

**What failed.** A lost commit was first recognized by its pack, which a lost compaction may have purged.
