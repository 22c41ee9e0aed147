# s3_commit_publishes_after_delete

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A commit that had begun before the delete of its entry published the remaining rendition.

**Cause.** It took the deletion for a conflict, and started again with a new view.

**Fix.** A commit reads the directory when it arrives. It gets 409 if the video or one of those playlists is deleted, or the prefix discarded, before its end.

**Test.** `TestKeysAndVideosAgree/WithdrawnCommit` in `test/s3`.

**Cost.** One more view for each commit.

**What failed.** Nothing.
