# s3_rollback_omits_deleted_key

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** A key was deleted without a commit, and an upload through `/v1/` replaced the video. After a rollback the key was still absent.

**Cause.** The deletion names the version that it saw, which was current again.

**Fix.** From format level 6, a record has the order of its video's last rollback. A deletion stores the one that it saw, and has no effect beside a later one.

**Test.** `TestKeysAndVideosAgree/RollbackAfterUpload` in `test/s3`, which was the expected failure. The model of `TestKeysAndVideosFollowTheModel` no longer has the gap.

**Cost.** About 12 bytes in the records of a video that has been rolled back.

**What failed.** Comparing commit orders was rejected by reading: a change of the availability raises the order too, and would bring deleted keys back.
