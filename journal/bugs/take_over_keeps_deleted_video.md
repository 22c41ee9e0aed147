# `--take-over` keeps a video that the primary has deleted

**Found by** the model-run black-box check of the second site.

**Symptom.** It played after a failover.

**Cause.** A delete covered only a local video that was created before it.

**Fix.** A recorded delete applies to any local video, which goes to the trash.

**Test.** `TestTakeOverAppliesAnEarlierDelete`.

**Cost.** None.

**What failed.** That rule alone also trashed the only copy of an upload which the primary had lost after an earlier delete of the ID. A mirrored copy therefore outlasts a delete that was applied before it: `TestStandbyKeepsAnUploadAfterADeleteThatThePrimaryHasLost`.
