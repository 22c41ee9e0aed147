# s3_quota_counts_overwritten_bytes

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** After 15 PUTs of one key, a bucket far below its quota refused all writes.

**Cause.** The usage summed packs, and nothing compacted them for 10 minutes.

**Fix.** If the packs exceed the quota, the scan counts the objects instead, and schedules compactions.

**Test.** `TestKeysAndVideosAgree/QuotaOfLiveObjects` in `test/s3`.

**Cost.** The scan reads the uncommitted logs of such a bucket.

**What failed.** Nothing.
