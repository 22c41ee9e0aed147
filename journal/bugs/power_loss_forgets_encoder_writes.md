# power_loss_forgets_encoder_writes

**Found by** a model-run tester.

**Symptom.** ffmpeg's writes waited in a gateway, whose machine lost power. After its restart, the commit succeeded with the earlier encoding.

**Cause.** The files that name those writes were never fsynced.

**Fix.** Each is fsynced once its write has waited 0.5 s, or has failed and is not yet logged by then.

**Test.** `TestOnlyTheIntentOfAWaitingWriteIsSynced`, and the script of this name.

**Cost.** Three fsyncs for each slow write. A power loss in a write's first 0.5 s is a case of [a write that reaches no gateway](s3_commit_hides_lost_encoder_writes.md).

**What failed.** Nothing that was run.
