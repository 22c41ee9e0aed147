# A standby applies an S3 delete

**Found by** a model-run tester of the operator's tools.

**Symptom.** A `DeleteObject` got 204, and a refused `DeleteObjects` removed 7 of 8 keys.

**Cause.** Only calls with a body checked the role.

**Fix.** Deletes, commits and the calls of a multipart upload check it before their first effect. An operator may still create buckets and discard staged objects on a standby.

**Test.** `TestS3WritesThatASiteCannotApplyAreRefused`.

**Cost.** None.
