# downgrade_revives_takedown

**Found by** a model-run check of the fix of [rebuild_order_uses_clock](rebuild_order_uses_clock.md).

**Symptom.** A video was deleted during a cluster's first rebuild, and uploaded again after it. The storage nodes returned to v0.6.0, and one was added. A restore beside one node that had been upgraded again deleted the upload and its files.

**Cause.** v0.6.0 drops the incarnation of the last rebuild when it rewrites a roster, but keeps the delete's marker. The rebuild concluded that the catalog had not opened since the delete. A controller also published 0 after a rebuild by v0.6.0, whose state has no incarnation; only a test showed that.

**Fix.** A rebuild that reads a node of v0.6.0 applies such a marker only by its order. The controller publishes the incarnation of the fence.

**Test.** `TestAppliedTakedownDeletesNoLaterUploadAfterADowngrade`.

**Cost.** One more read of the catalog every 0.5 s.

**What failed.** A downgrade alone did not show it, because v0.6.0 keeps a roster that has not changed.
