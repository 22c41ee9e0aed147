# returned_nodes_undo_hide

**Found by** a model-run check of the operator's tools.

**Symptom.** A file was hidden while nodes were declared lost. They returned, a rebuild recovered their version of the video, and that served the file without a token.

**Cause.** A hide changed only the versions that the catalog knew.

**Fix.** While the last rebuild has lost nodes, its rosters lack a node ID below their highest, or a rebuilt catalog knows of a removed node, a hide also stores its patterns and an order, in its commit and in a marker. A rebuild excludes them from each version whose commit and last change of patterns precede that order.

**Test.** `TestHideAppliesToVersionsOfReturnedLostNodes`, `TestHideAppliesToVersionsOfLostNodesThatWereRemoved`, `TestHideAppliesToLostNodesWhoseRemovalWasLostToo`, `TestStoredHidingCountsTowardTheSizeOfAnEdit`.

**Cost.** One key and one round of markers for each such hide. The order is the cluster's time; the rebuild's wait of 18 s separates it from the writes on the lost nodes.
If that time steps back by over 4 s after such a hide, a rebuild can also hide the files in a later upload.
Each rebuild skips 1,000 node IDs, so hides are also stored once a node has been added between two rebuilds.

**What failed.** Hiding all files of a recovered version if another version was edited later needs no new record, but misses a hide whose version has expired.

The first fix did not count the stored patterns toward the size of the transaction, so etcd refused the largest hides.
It also relied on the catalog alone, so a second loss dropped all knowledge of the lost nodes. The rosters keep their highest ID through any loss.
Storing every hide of a rebuilt catalog would be simpler, but adds the cost and the dependence on the clock to clusters that have never lost a node.
It became necessary with [hide_misses_version_of_lost_nodes](hide_misses_version_of_lost_nodes.md).
