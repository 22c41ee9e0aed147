# demotion_forgets_encoder_writes

**Found by** a model-run tester.

**Symptom.** A site was demoted while ffmpeg wrote to it, and promoted again. The commit then succeeded with the earlier encoding.

**Cause.** A standby dropped its lost writes, as if no commit could follow.

**Fix.** They stay in the spool until the site is writable.

**Test.** `TestEncoders/Demotion`, which failed without it.

**Cost.** One small file for each write of ffmpeg that a standby refuses, if it has the bucket.

**What failed.** Nothing that was run.
