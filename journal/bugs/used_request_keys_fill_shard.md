# used_request_keys_fill_shard

**Found by** a model-run check of the fix for [delayed_attempt_outlasts_receipt](delayed_attempt_outlasts_receipt.md). It was in no release.

**Symptom.** By calculation, about 110 keyed writes a second fill a shard's 8 GiB within 7 days, even if they only edit premieres. The shard then refuses deletes until the keys expire.

**Cause.** Each write left a key, and only its age bounded their number.

**Fix.** Beyond 5 million keys in a shard, the expiry also deletes those of the oldest hours, but none of the last hour.

**Test.** `TestOldestUsedRequestsExpireBeyondTheMaximumCount`.

**Cost.** Above a sustained 8 writes a second in a shard, a delayed attempt is rejected for less than 7 days: about 13 hours at 100 a second.

**What failed.** Refusing writes at the limit would refuse takedowns too.
