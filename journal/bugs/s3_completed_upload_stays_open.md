# s3_completed_upload_stays_open

**Found by** a model-run tester.

**Symptom.** A PUT replaced a single file just after its multipart upload had completed. That upload stayed listed, and a repeated completion replaced the PUT's file.

**Cause.** The release of a snapshot ends its upload. The release of a later one only marks it, because it cannot tell whether the earlier commit has succeeded.

**Fix.** The commit of a single file knows the version that it replaces, and releases that in the pack of its own snapshot.

**Test.** `TestUploadEndsIfItsFileIsOverwrittenBeforeTheCompaction`, which failed without it. In the tester's script, 0 of 5 uploads stayed open.

**Cost.** None.

**What failed.** Ending the uploads of all earlier snapshots was rejected by reading: after a failed completion, it would destroy acknowledged parts.
