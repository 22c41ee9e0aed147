# s3_quota_ignores_last_write

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** Prefixes with one object were unlimited, and absent from the metrics.

**Cause.** The usage summed only replaced packs.

**Fix.** It includes each log's last pack.

**Test.** `TestKeysAndVideosAgree/QuotaOfLiveObjects` in `test/s3`.

**Cost.** The scan reads one record for each directory. It still takes at most 1% of a gateway's time, so its interval grows with them.

**What failed.** Nothing.
