# A salvage stages a deleted S3 key again (open)

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** A `PUT` was lost, and its absent key was deleted after the rebuild. The salvage stages the object.

**Cause.** By reading: the delete of an absent key leaves no record.

**Fix.** Not attempted. Such deletes would have to be logged while retired nodes may return.

**Test.** `test/repro/salvage_revives_deleted_s3_key.py` fails.
