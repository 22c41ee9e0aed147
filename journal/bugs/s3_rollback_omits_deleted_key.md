# s3_rollback_omits_deleted_key

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** A key is deleted without a commit, and an upload through `/v1/` replaces the video. After a rollback the key is still absent.

**Cause.** The deletion names the version that it saw, which is current again.

**Fix.** None; the bug is open. Write the key again, or discard the prefix.

**Test.** `TestKeysAndVideosAgree/RollbackAfterUpload` in `test/s3`, an expected failure. The model of `TestKeysAndVideosFollowTheModel` has the same gap.

**Cost.** None.

**What failed.** Comparing commit orders was rejected by reading: a change of the availability raises the order too, and would bring deleted keys back. The record needs the order of its last rollback.
