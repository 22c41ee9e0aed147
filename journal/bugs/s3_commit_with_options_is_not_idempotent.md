# s3_commit_with_options_is_not_idempotent

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** Three equal commits with `--public` or `--entry` stored three versions.

**Cause.** Only a commit without options counted as unchanged.

**Fix.** The commit compares the patterns with the current version's, and the entry with its snapshot's.

**Test.** `TestKeysAndVideosAgree/CommitOptions` in `test/s3`.

**Cost.** One catalog read. The first repetition of an `--entry` from v0.8.0 stores one more version.

**What failed.** Nothing.
