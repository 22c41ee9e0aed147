# s3_lost_write_outlasts_discard

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** A gateway that died during a PUT of ffmpeg returned after the prefix was discarded. The next commit got 409 for that key.

**Cause.** The discard left the log empty, and its erasure removed the time of the discard.

**Fix.** A gateway does not log a loss that arrived before the last erasure of the log.

**Test.** `TestEncoders/DiscardBeforeRestart` in `test/s3`.

**Cost.** One catalog read for each directory with losses.

**What failed.** The start of the log is no bound, because an encoder's first write arrives before it.
