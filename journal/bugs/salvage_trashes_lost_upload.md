# A salvage moves a lost upload to the trash

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** A delete and the next upload were lost, and a client changed the period after the rebuild. The salvage put both versions in the trash.

**Cause.** The applied delete got the order of the period's change, and so seemed to follow the upload.

**Fix.** In that case the upload is applied first. The delete then takes only the earlier versions.

**Test.** `TestLostUploadOutlastsItsDeleteAndALaterPeriod`.

**Cost.** The old links work for one more write.

**Open.** After a separate run with `--takedowns`, the upload still goes to the trash. That subtest is an expected failure. The catalog would have to store the delete's original order.
