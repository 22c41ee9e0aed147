# overwrite_stays_pending

**Found by** the last check of the promises by reading, and reproduced by the black-box check of the catalog.

**Symptom.** 28 of 41 nodes were dead and drained, and an overwrite got 503. After their removal, the video, its listing page and backups got 503 for 25 hours.

**Cause.** The check before the commit counted only removed nodes, although drained ones that were down keep a new version pending just as long.

**Fix.** It counts both. Up to 35 such nodes [no longer block a write](removed_zone_blocks_writes.md).

**Test.** `TestNewVersionIsRefusedWhileDrainedNodesCouldKeepItPending`, which failed before.

**Cost.** With 36 such nodes in its range, a video accepts no new version even if they run again, until they are undrained.

## Before the drain

An overwrite that was sent while the nodes were dead, but not yet drained, still committed and stayed pending.

**Fix.** The check before the commit now probes the range, with the calls of a write that has no markers. If too many nodes fail, the new version is refused without an effect. A cluster of up to 27 nodes sends no probe, and neither does a first upload.

**Test.** `TestOverwriteBeforeTheDrainOfItsRangeIsRefusedOrPublished` was the expected failure. It now compares the probe with the write for 25 to 39 dead nodes. With 49 processes, of which 36 were killed, the overwrite got 503. After their removal, the lookup, the listing and a backup succeeded.

**Cost.** With 49 nodes on 3 cores of a busy machine, the median of 200 overwrites took 28, 33 and 30 ms without the probe, and 39, 31 and 35 ms with it, in alternating runs.

**Still open.** The nodes can die between the probe and the markers, which is one commit. `TestOverwriteDuringTheLossOfItsRangeIsPublished` is the expected failure. No probe closes that gap. Publishing the write would let a gateway that is cut off with those nodes start the replaced version. A fix must therefore undo a pending write, with its markers, its entry of the change log and its receipt, against concurrent publishers. That was not built.
