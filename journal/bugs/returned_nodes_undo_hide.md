# returned_nodes_undo_hide

**Found by** a model-run check of the operator's tools.

**Symptom.** A file was hidden while nodes were declared lost. They returned, a rebuild recovered their version of the video, and that served the file without a token.

**Cause.** A hide changed only the versions that the catalog knew.

**Fix.** While the last rebuild has lost nodes, a hide also stores its patterns and an order, in its commit and in a marker. A rebuild excludes them from each version whose commit and last change of patterns precede that order.

**Test.** `TestHideAppliesToVersionsOfReturnedLostNodes`.

**Cost.** One key and one round of markers for each such hide. The order is the cluster's time; the rebuild's wait of 18 s separates it from the writes on the lost nodes.
A hide is not stored if the lost nodes were removed and another rebuild has run since.

**What failed.** Hiding all files of a recovered version if another version was edited later needs no new record, but misses a hide whose version has expired.
