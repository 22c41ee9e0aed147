# A gateway stopped refreshing placements after its clock stepped back

**Found by** a model-run reading of the gateway. It was not reproduced on separate processes.

**Symptom** For as long as the step, an open version was neither refreshed every 5 minutes, nor polled while its reads lacked healthy copies.

**Cause** Both due times were stored as Unix nanoseconds, which drops the monotonic reading.

**Fix** They are stored as nanoseconds since the start of the process.

**Test** `TestPlacementIsRefreshedAfterTheClockStepsBack`.

**Cost** None.
