# s3_date_header_misleads_sdk

**Found by** a model-run tester of the fixes, before any release had it.

**Symptom.** With one gateway's clock 20 minutes ahead, every second streamed PUT of the SDK for JavaScript failed.

**Cause.** Signatures [follow the cluster's time](s3_signatures_use_wall_clock.md), but `Date` was the wall clock's, which the SDK adopts.

**Fix.** The S3 port sends no `Date`, because fasthttp ignores any value that a handler sets.
The same tester saw that SDK's presigned URLs refused with another algorithm than CRC-32. The checksum of an empty body in a URL is now exempt for each algorithm.

**Test.** `TestNoResponseHasTheDateOfAWrongClock`, which failed before.

**Cost.** A client with a wrong clock can correct it only from the `ServerTime` of an error.
