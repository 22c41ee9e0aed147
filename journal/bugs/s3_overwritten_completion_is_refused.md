# s3_overwritten_completion_is_refused

**Found by.** The recorded history, in the first run without its exemptions for S3.

**Symptom.** CompleteMultipartUpload got `NoSuchUpload` while another client wrote the same key.

**Cause.** It checked its result by looking for its object, which a PUT or delete had already replaced.

**Fix.** The log records the uploads completed in the last 5 minutes, and the check uses that.

**Test.** `TestKeysAndVideosAgree/OverwrittenCompletion` in `test/s3`.

**Cost.** One field of a checkpoint. A checkpoint of v0.8.0 drops it, which restores the earlier behavior during an upgrade.

**What failed.** Nothing.
