# Removed nodes stay in the roster of a snapshot that was restored without a rebuild

**Found by** a model-run check of the fix for [restored_snapshot_omits_returned_nodes](restored_snapshot_omits_returned_nodes.md), which caused it.

**Symptom.** A copy of the catalog from before the upgrade was restored without the required `catalog rebuild`. Five nodes were then drained and removed.
The next rebuild waited for them, and no video could start. After `catalog declare-lost` it ended without a loss, and a further rebuild did not wait.

**Cause.** The snapshot lacks the stored entry with `UnrecordedReturnsID`, so storage nodes keep all names until the next incarnation.

**Not fixed.** A roster does not say whether a removal precedes the snapshot, which needs a new field. Without the entry, a rebuild omits acknowledged videos.

**Test.** `TestRemovalAfterARestoredSnapshotShrinksTheRoster` is an expected failure.

**Closed** by the [removal of external etcd](../explicit-identity.md#external-etcd), with its tests.
