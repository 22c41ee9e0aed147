# deleted_copy_stays_open

**Found by** model-run repetitions of `TestAllFeatures` with the race detector on 3 busy cores.

**Symptom.** A storage node kept a removed fragment file of a title open for the whole 3 minutes of the final check, and with it the file's space.

**Cause.** The scrub sleeps before each read with the copy open, and did not notice a deletion. The sleep follows from the disk's fitted model.
In an instrumented run on one core, a node fitted 76 kB/s to a disk of 196 MB/s, and computed a sleep of 252 s after one read. With a correct model, a large copy stays open for its whole paced verification.
The original run has no log of the scrub, so its cause is inferred: the node had restarted since the upload, and no other path sleeps with a handle.

**Fix.** Before each read and in each second of a sleep, the scrub checks that the store still has the copy.

**Test.** `TestScrubClosesADeletedCopy`.

**Cost.** One index lookup for each read and each second of sleep.

**What failed.** The reference counts of `fragmentstore.handle`, the transport's file responses, writes, pulls and flash fills showed no leak.
The long sleep after a wrong fit remains. The minimum rate for a pass in 30 days bounds it.
