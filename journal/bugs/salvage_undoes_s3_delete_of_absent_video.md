# A salvage undid the S3 delete of an absent video

**Found by** a model-run tester of the fix of [salvage_revives_deleted_s3_key](salvage_revives_deleted_s3_key.md).

**Symptom.** After a rebuild that lost nodes, a client deleted the single file or the entry of a video that the catalog lacked. The salvage published it if the lost write was an undelete, or the entry had been staged again.
After a new upload, it retained the deleted version, whose link played.

**Cause.** The delete was recorded only in the directory's log, and was repeated only for a visible key of a replayed commit.

**Fix.** While a salvage is possible, the delete of a single file whose ID has no video is also a delete in the catalog, which orders it against every lost write.
The replay deletes a lost commit whose entry was deleted and staged again. Packages have [their own fix](salvage_undoes_s3_delete_of_absent_package.md).

**Test.** `TestSalvageReplaysTheWritesOfKeysThatWereNotWrittenSince`, and `test/repro/salvage_undoes_s3_delete_of_absent_video.py`.

**Cost.** For 90 days after such a rebuild, that delete is a catalog write. It also sends a lost video with the same ID to the trash if that came through `/v1/` or another bucket. Without a trash it is not sent, because it would erase that video.
