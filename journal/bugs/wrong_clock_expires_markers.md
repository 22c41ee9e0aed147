# A storage node's wrong clock expired its markers of deletions

**Found by** a model-run reading of the storage node. It was not reproduced on separate processes.

**Symptom** A node whose clock is over 90 days ahead drops its markers of deletions at the next compaction. One whose clock was that far behind does so once it is corrected.
Neither records damage, so a rebuild counts it as read, and could miss a delete that only 5 nodes had stored.

**Cause** Storage nodes dated and expired markers by their own wall clock. Only gateways and controllers had the cluster's time.

**Fix** The controller's poll carries the cluster's time, which the node advances by its monotonic clock. A marker is dated by the later of the two times, and expires by the earlier.
A removal or a change of public files is never older than its order, which covers markers from before the first poll and those of v0.6.0. A node compacts nothing before its first poll.

**Test** `TestMarkerOfANodeWithALateClockHasTheClustersTime`, `TestLateClockShortensNoRetention`, `TestLateClockShortensNoRetentionOfDamage` and `TestNodeWithoutTheClusterTimeExpiresNoMarker` failed without the fix. `TestEarlyClockExpiresNoMarker` needs the new method.

**Cost** One field in each poll. Marker logs are not compacted while a controller of v0.6.0 leads.

**What failed** The first fix used only the poll. It missed markers that preceded one, a node that is never polled, and the marker of damage that a compaction writes.
Three designs were rejected, and not built. A `clustertime.Clock` on each of 1,800 nodes adds connections. Using the controller's time alone would let one error expire the markers of all nodes.
Dating records by their order too could let one of v0.5.0, from a clock that was ahead, outlive the marker of its removal.
By reading, a truncation is still dated by the node's clock if the append that finds it precedes the first poll and has no removal or change of public files.
