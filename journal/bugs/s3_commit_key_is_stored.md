# s3_commit_key_is_stored

**Found by.** A model-run tester of clients and connectors.

**Symptom.** A PUT of `_COMMIT` in a subdirectory, or below no video's prefix, got 200 and committed nothing.

**Cause.** Only the key directly below a video's prefix was special. Any other was stored as an object.

**Fix.** Every other write of that name gets 400, also a multipart upload. The error names the key that would commit, or the bucket's rules. Stored objects with the name can still be read and deleted.

**Test.** `TestKeysAndVideosAgree/MisplacedCommitKey` in `test/s3`.

**Cost.** No object can be written with that name.

**What failed.** Nothing.
