# purges_grow_marker_logs_quadratically

**Found by** a model-run check of assumptions.

**Symptom.** After 800 purges of one ID, each of 12 marker logs had 28 MB.

**Cause.** Each purge sent all of the ID's removals and patterns again, as did each change of public files, because the markers of an earlier one might have failed.

**Fix.** Once more than 3 KiB of such markers have reached a quorum, the gateway stores a checkpoint, and later writes repeat only the current version and the changes of a higher revision. The markers of one write are sent in messages of about 4 MiB.

**Test.** `TestPurgeRepeatsOnlyTheRemovalsWhoseMarkersMayBeMissing` and `TestMarkersOfOneVideoAreSentInBoundedMessages`.

**Cost.** One transaction for about 20 removals, and for each change of long patterns. Each such write still reads all of the ID's keys.

The first fix covered only removals. 135 versions with 500 KiB of patterns each then still wrote the patterns of all earlier ones.
