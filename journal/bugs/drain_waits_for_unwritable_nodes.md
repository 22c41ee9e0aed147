# drain_waits_for_unwritable_nodes

**Found by** a model-run check of drains.

**Symptom.** With read-only disks on 6 of 40 storage nodes, no drain ended, not even that of one of the 6. v0.6.0 behaves the same.

**Cause.** A drain waits for the publication of markers, which failed whenever more than 4 nodes of the whole cluster refused them.

**Fix.** Further nodes [replace](drain_discards_fallback_markers.md) those that refused the last attempt. The drain ends if each video's markers have reached 5 of its 12 targets.

**Test.** `TestDrainEndsOnceOtherNodesReplaceUnwritableWitnesses` failed before.

**Cost.** All markers are sent again if 8 or more nodes refuse them for the first time, and at each attempt while too few can store them.

**Wrong guess.** The republication to all witnesses was suspected, but v0.6.0 has none.
