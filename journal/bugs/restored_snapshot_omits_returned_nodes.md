# A snapshot's roster omitted the removed nodes that had returned since

**Found by** a model-run check of the fix for [restored_snapshot_publishes_stale_roster](restored_snapshot_publishes_stale_roster.md).

**Symptom.** 16 of 28 storage nodes were removed, a snapshot of the external etcd was taken, and the nodes returned with their disks and were undrained. The snapshot was restored while the controller ran, which the procedure excludes.
After `catalog rebuild`, 24 and 27 of 65 acknowledged videos got 404 in two runs, and health was `ok`. With the controller stopped, none did. In a test, nodes that had been declared lost had the same effect.

**Cause.** The snapshot has assigned those IDs, so the storage nodes accepted its roster as their removal, and the rebuild did not wait for them.

**Fix.** The controller records each return in the catalog and in the roster, before the node counts toward a quorum. A storage node keeps a name if the sender lacks one of its returns, and all names if the sender's incarnation precedes the last rebuild.
A rebuild lists every node that a roster has, so each incarnation begins without returns. The names in memory, from which a gateway without metadata learns of new nodes, now follow the same rules as those on disk.

**Test.** `TestRebuildAwaitsTheNodesThatReturnedAfterARestoredSnapshot` and `TestOutdatedRosterRemovesNoNameFromMemory` failed before.
As an expected failure, the first had built its snapshot separately, without any return. It now restores a real snapshot, in six histories.

**Independent check** by a model. The replaced test still failed, and its history is real: a controller of v0.6.0 records no return. With an upgrade between the return and the restore, 20 of 65 videos got 404 on separate processes.
The first upgraded leader of an incarnation now records a random entry for all earlier returns, and a storage node keeps all names if the sender lacks it. The replaced test is back as `TestRebuildAwaitsTheNodesThatReturnedBeforeTheUpgrade`.

**Still open** if a controller of v0.6.0 leads again between the snapshot and the return, after an upgraded one. `TestRebuildAwaitsTheNodesThatReturnedBetweenTwoUpgradedLeaders` is an expected failure. An entry for each election would grow every roster without a limit.

**Cost.** One more read in each of the publisher's checks, and about 25 bytes in the catalog and in each roster for each return. The controller and the storage nodes must be upgraded.
If the clocks stepped back, a lost node can know a higher incarnation than the catalog. Its roster then keeps removed nodes, and the next rebuild counts them as unread.

**What failed.** The catalog's revision cannot order rosters, because a restored snapshot reaches the lost revisions again. A counter of returns has the same defect.

**Closed** by the [removal of external etcd](../explicit-identity.md#external-etcd), with its tests.
