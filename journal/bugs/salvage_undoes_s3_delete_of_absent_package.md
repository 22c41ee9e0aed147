# A salvage undoes the S3 delete of an absent package

**Open.** This is the remainder of [salvage_undoes_s3_delete_of_absent_video](salvage_undoes_s3_delete_of_absent_video.md).

**Symptom.** After a rebuild that lost nodes, a client deletes the entry of a package that the catalog lacks. A lost undelete then publishes it. After a new commit, the deleted version is retained instead of trashed.

**Cause.** The catalog has no record of the delete. Only the lost commit tells which key was the entry.

**Not tried.** A delete in the catalog for every absent playlist would also trash a video of which one rendition was deleted, and a repeated delete ends the remaining keys of a video in the trash.
The salvage could instead read the log's deleted keys before it orders the video's writes.

**Test.** `test/repro/salvage_undoes_s3_delete_of_absent_package.py` is an expected failure.
