# A delete and a new upload ended a withdrawal

**Found by:** A model-run black-box check of the leads of other areas.

**Symptom:** `aws s3 rm --recursive`, new objects and a commit made a withdrawn video and one under an embargo play. So
did a delete and an upload through `/v1/`.

**Cause:** A version inherited its availability only from a current one.

**Fix:** A new video inherits that of the last entry of the trash, and its response has a warning. A change of the trash
writes the ID's deletion key, so a concurrent upload reads it again.

**Test:** `TestNewVideoInheritsTheAvailabilityOnlyFromTheTrash`, the models of `videostate` and `test/model`, and
`TestTakedownsHoldOnEveryPath`.

**Cost:** An upload of a deleted ID makes one more read of the catalog. A program that relied on the delete must publish
the new video, or erase the old one first.
