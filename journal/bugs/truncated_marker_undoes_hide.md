# truncated_marker_undoes_hide

**Found by** a model-run check of the fix of [hide_misses_version_of_lost_nodes](hide_misses_version_of_lost_nodes.md).

**Symptom.** Files of 12 videos were hidden after `declare-lost`, while 10 of the 12 running storage nodes were on v0.6.0. All nodes were upgraded, the lost ones returned, and after a rebuild all 12 files were served.

**Cause.** v0.6.0 stores a hiding without its order, and such a hiding has no effect. Of several applied markers of one hiding, a rebuild kept the last that it read.

**Fix.** No marker replaces a hiding that has an order.

**Test.** `TestHidingWithoutOrderReplacesNoOrderedOne`.

**Cost.** None. By reading, the hide still misses the versions of lost nodes if only nodes of v0.6.0 have stored its marker.

**What failed.** Two runs with 3 nodes of v0.6.0 showed nothing.
