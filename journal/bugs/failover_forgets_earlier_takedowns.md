# A standby has no record of takedowns of videos that it never had

**Found by** the model-run black-box check of the second site.

**Symptom.** After a failover, `import` stored a deleted video again, and an upload published a hidden file.

**Cause.** A comparison listed only current videos, and the delete of an absent ID was not recorded.

**Fix.** A comparison and a merge also list the IDs with a recorded delete or a deny list. The receiver stores their delete, hides and availability.

**Test.** `TestStandbyRecordsTheTakedownsOfAVideoThatItHasNeverHad`.

**Cost.** The route `/v1/mirror/deleted-ids`, and one more phase, which reads the keys of all deletes and patterns.
