# purges_grow_marker_logs_quadratically

**Found by** a model-run check of assumptions.

**Symptom.** After 800 purges of one ID, each of 12 marker logs had 28 MB.

**Cause.** Each purge sent all of the ID's removals again, because the markers of an earlier one might have failed.

**Fix.** Once more than 16 removals have reached a quorum, the gateway stores a checkpoint, and later writes repeat only the removals of a higher revision. The markers of one write are sent in messages of about 4 MiB.

**Test.** `TestPurgeRepeatsOnlyTheRemovalsWhoseMarkersMayBeMissing` and `TestMarkersOfOneVideoAreSentInBoundedMessages`.

**Cost.** One transaction for 16 removals. A purge still reads all of the ID's removals, and repeats the patterns of its retained versions.
