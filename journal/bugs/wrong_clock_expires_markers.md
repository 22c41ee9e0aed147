# A storage node's wrong clock expired its markers of deletions

**Found by** a model-run reading of the storage node. It was not reproduced on separate processes.

**Symptom** A node whose clock is over 90 days ahead drops its markers of deletions at the next compaction. One whose clock was that far behind does so once it is corrected.
Neither records damage, so a rebuild counts it as read, and could miss a delete that only 5 nodes had stored.

**Cause** Storage nodes dated and expired markers by their own wall clock. Only gateways and controllers had the cluster's time.

**Fix** The controller's poll carries the cluster's time. A marker is dated by the later of the two times, and expires by the earlier.
A node that no upgraded controller has polled since its start has only its own clock.

**Test** `TestMarkerOfANodeWithALateClockHasTheClustersTime` failed without the fix. `TestEarlyClockExpiresNoMarker` needs the new method.

**Cost** One field in each poll.

**What failed** Two designs were rejected, and not built. A `clustertime.Clock` on each of 1,800 nodes adds connections. Using the controller's time alone would let one error expire the markers of all nodes.
