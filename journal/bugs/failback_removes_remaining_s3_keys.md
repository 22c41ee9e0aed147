# A failback removes the remaining S3 keys of a deleted video (open)

**Found by** a model-run tester of the changes to the second site.

**Symptom.** The entry of a video was deleted through S3, and not mirrored before a failover. After the failback its other keys were gone, so a resumed `aws s3 mv` found nothing. An undelete brings them back.

**Cause.** By reading: the delete returns with the other site's later order, and counts as a second delete of the ID.

**Fix.** None yet. The mirror must recognize a site's own delete; ignoring the order would also ignore a real second delete by v0.8.0.

**Test.** `test/repro/failback_removes_remaining_s3_keys.py` fails.
