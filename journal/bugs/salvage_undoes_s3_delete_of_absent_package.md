# A salvage undoes the S3 delete of an absent package

This is the remainder of [salvage_undoes_s3_delete_of_absent_video](salvage_undoes_s3_delete_of_absent_video.md).

**Symptom.** After a rebuild that lost nodes, a client deletes the entry of a package that the catalog lacks. A lost undelete then publishes it. After a new commit, the deleted version is retained instead of trashed.

**Cause.** The catalog has no record of the delete. Only the lost commit tells which key was the entry.

**Fix.** Before it orders the writes, the salvage asks a gateway which stored or lost commits have an entry that was deleted since. If that package was the last one before the deletion, the salvage adds the delete to its evidence,
as if the lost nodes had recorded it. A lost upload then goes straight to the trash with its other keys readable, also if only its video is selected. A lost undelete is dropped.

**Test.** `TestSalvageReplaysTheWritesOfKeysThatWereNotWrittenSince`, and the script of this name.

**Cost.** One call for each log with lost packs, and for each lost undelete. In a cluster with buckets, uploads and undeletes are refused while no gateway answers it. Takedowns apply.

**Rejected.** A delete in the catalog for every absent playlist would also trash a video of which one rendition was deleted. A repeated delete would end the remaining keys of a video in the trash.
