# A failback removes the remaining S3 keys of a deleted video

**Found by** a model-run tester of the changes to the second site.

**Symptom.** The entry of a video was deleted through S3. After a failover and a failback its other keys were gone, so a resumed `aws s3 mv` found nothing. That also happened if the delete had been mirrored.

**Cause.** A mirrored delete gets a slightly higher order. It returned with that order, and counted as a second delete of the ID.

**Fix.** The mirror records no delete if the last entries of both trashes are one version with one time of deletion, and the source's order is that of its entry. A second delete raises the order beyond the entry, also in v0.8.0, so it still applies.

**Test.** `TestFailbackReturnsNoDeleteToItsOrigin`, and `test/repro/failback_removes_remaining_s3_keys.py`.

**Cost.** None; a failback writes less.
