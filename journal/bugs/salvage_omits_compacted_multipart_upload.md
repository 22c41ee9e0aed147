# salvage_omits_compacted_multipart_upload

**Found by** a model-run tester of the salvage.

**Symptom.** A multipart upload begins on nodes that are then lost, and its log is compacted. After the salvage, ListParts gets NoSuchUpload.

**Cause.** The replay skipped an upload that began before the first lost pack, because a client may have ended that since. The compaction had purged the empty pack of its beginning.

**Fix.** After a loss of nodes, the log records aborts beside the deleted keys. The replay restores an earlier upload unless it was aborted, or its key has been written or deleted since the lost packs.

**Rejected.** Comparing the upload's position with the log's last one. Any later write hides the difference, including the replay's own first pack.

**Test.** `TestReplayRestoresAnUploadWhoseFirstPackWasPurged`, and the script.

**Cost.** 16 bytes for each abort in the 90 days after a loss.
