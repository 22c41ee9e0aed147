# hide_markers_grow_quadratically

**Found by** a model-run test of the [deny list](../deny-list.md).

**Symptom** 1,000 single hides of one video left 177 MiB in the marker logs of 12 nodes, for 90 days. A rebuild loads all of that.

**Cause** Each hide's marker has the whole list, and a compaction removed only equal markers.

**Fix** A compaction keeps the latest list of each ID, copy and incarnation, which is the only one that a rebuild or salvage uses. It runs whenever a log has doubled.
The idempotency key of a superseded list stays as a marker of its own. Incarnations stay apart, because a rebuild may discard one and not another.

**Test** `TestCompactionKeepsTheLatestDenyListOfEachIncarnationAndEveryRequest`. The script requires under 50 MiB, which took 4 s, and the last hide after a rebuild.

**Cost** None measured. A hide still writes the whole list.

**Rejected** Markers with only the change: a rebuild would need all of them in order, whereas any 5 nodes may be the ones that have a marker.
