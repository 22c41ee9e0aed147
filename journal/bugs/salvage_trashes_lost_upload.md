# A salvage moves a lost upload to the trash

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** A delete and the next upload were lost, and a client changed the period after the rebuild. The salvage put both versions in the trash.

**Cause.** The applied delete got the order of the period's change, and so seemed to follow the upload.

**Fix.** In that case the upload is applied first. The delete then takes only the earlier versions.
After a separate run with `--takedowns`, the entry of the trash has the time of the lost delete. If no delete has a later time, the salvage takes the catalog's last delete for the lost one, and uses its original order.

**Test.** `TestLostUploadOutlastsItsDeleteAndALaterPeriod`, whose second subtest was an expected failure.

**Cost.** The old links work for one more write. After a separate run, the links of the lost upload end.
