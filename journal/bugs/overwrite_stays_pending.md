# overwrite_stays_pending

**Found by** the last check of the promises by reading, and reproduced by the black-box check of the catalog.

**Symptom.** 28 of 41 nodes were dead and drained, and an overwrite got 503. After their removal, the video, its listing page and backups got 503 for 25 hours.

**Cause.** The check before the commit counted only removed nodes, although drained ones that were down keep a new version pending just as long.

**Fix.** It counts both. Up to 35 such nodes [no longer block a write](removed_zone_blocks_writes.md).

**Test.** `TestNewVersionIsRefusedWhileDrainedNodesCouldKeepItPending`, which failed before.

**Cost.** With 36 such nodes in its range, a video accepts no new version even if they run again, until they are undrained.

**Still open.** An overwrite that commits while 36 nodes of its range are dead, and not yet drained, stays pending until they return or for 25 hours after their removal. Publishing it would let a gateway that is cut off with them start the replaced version. Only a probe of the range before every overwrite could refuse it in time, which was not built. `TestOverwriteBeforeTheDrainOfItsRangeIsRefusedOrPublished` is the expected failure.
