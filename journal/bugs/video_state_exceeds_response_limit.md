# video_state_exceeds_response_limit

**Found by** a model-run check of assumptions about libraries.

**Symptom.** With 135 versions of one ID that each had 500 KiB of patterns, no drain finished and a restored catalog never opened.

**Cause.** `readVideoStates` read all keys of 18 IDs in one response, which may have 64 MiB. Five other reads of a prefix had no bound either.

**Fix.** `shard.read`, which they all use, reads a range in pages of 4,096 keys at one revision. If a response is still too large, it uses pages of 32 keys, and then splits the transaction.

**Test.** `TestReadReturnsMoreThanOneResponseHolds`.

**Cost.** None for a read of up to 4,096 keys and 64 MiB. The caller still holds the whole state of an ID in memory.
