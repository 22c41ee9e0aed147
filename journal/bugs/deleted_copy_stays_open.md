# deleted_copy_stays_open

Open, and seen once.

**Found by** model-run repetitions of `TestAllFeatures` with the race detector on 3 busy cores.

**Symptom.** A storage node kept a removed fragment file of a title open for the whole 3 minutes of the final check, and with it the file's space.

**Cause.** Unknown.

**Fix.** None.

**Test.** `checkDescriptorsAreClosed` in the fault tests detects it. No test provokes it.

**Cost.** None.

**What failed.** Reading the reference counts of `fragmentstore.handle` and of the transport's file responses showed no leak. The paths of writes and moves were not read.
