# replaced_fleet_keeps_write_pending (open)

**Found by** seed 103792 of the model test, in the [last check](../checking-the-bug-round.md). It was not run on processes.

**Symptom.** A delete is pending because only 4 of 26 storage nodes are up. All 26 are then drained and removed, and 26 new ones added. Two seconds later, a read of that video still gets 503, with "0 nodes" for its marker. How long that lasts was not measured.

**Cause,** by reading only. New nodes do not count as holders of a marker if they are beyond the write's `RosterLimit`, and the draining nodes that would replace them are gone.

**No fix was tried.**

**Test.** `TestPendingWriteIsPublishedAfterAReplacementOfAllNodes` is the expected failure. It showed in 2 of 3 runs, because a seed does not fix the controller's interleaving.
