# Health ignores a process of a mirror that has never run

**Found by** the model-run black-box follow-up check.

**Symptom.** The standby lacked half of the library, and the primary's health was `ok`, without a metric.

**Cause.** A mirror counted only once each of its processes had a checkpoint.

**Fix.** An absent process counts as one without progress. `site --max-lag` counts the processes of each target separately.

**Test.** `TestHealthReportsAMirrorProcessThatHasNeverRun`.

**Cost.** None.
