# Health reported missing fragments during a drain

**Symptom.** With all 32 nodes up and 4 draining at the admission limit, health counted up to 9 videos that "lack fragments" for over 30 s, and none was listed as at risk.

**Cause.** An audit reads the inventories before the records, so a home that is committed in between looks absent. The task that checks it waited for the version's running task, whose other copies took over a minute under load.

**Fix.** A presumed absence gives no first count to a version with a running task, as for a new upload.

**Test.** `TestHomeThatARunningDrainHasMovedIsNotCountedAsMissing` failed before. The black-box drain, run once with each binary, failed before and then reported no missing fragment.

**Wrong guess.** The first reading blamed versions that were deleted during their task.
