# A snapshot's roster omits the removed nodes that have returned since

**Found by** a model-run check of the fix for [restored_snapshot_publishes_stale_roster](restored_snapshot_publishes_stale_roster.md).

**Symptom.** 16 of 28 storage nodes were removed, a snapshot of the external etcd was taken, and the nodes returned with their disks and were undrained. The snapshot was restored while the controller ran, which the procedure excludes.
After `catalog rebuild`, 24 and 27 of 65 acknowledged videos got 404 in two runs, and health was `ok`. With the controller stopped, none did.

**Cause.** The snapshot has assigned those IDs, so the storage nodes accept its roster as their removal, and the rebuild does not wait for them.

**Fix.** Open, and none was implemented. Rosters have no order. The catalog's revision cannot provide one, because a restored snapshot reaches the lost revisions again.

**Test.** `TestRebuildAwaitsTheNodesThatReturnedAfterARestoredSnapshot` is an expected failure.
