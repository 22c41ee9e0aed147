# A snapshot's roster was sent with the IDs that `catalog rebuild` had just reserved

**Found by** a model-run check of the fix for [restored_snapshot_publishes_stale_roster](restored_snapshot_publishes_stale_roster.md).

**Symptom.** An external etcd's snapshot from before 16 of 28 storage nodes had joined was restored while the controller ran. A proxy delayed the controller's reads until `catalog rebuild` had returned.
The rebuild read only 12 nodes. In 3 of 12 runs, 16 to 22 of 65 acknowledged videos got 404, and health was `ok`.

**Cause.** The controller read the rebuild's state first, and the highest assigned ID afterwards. The command reserved 1,000 further IDs in between, so the storage nodes took the later nodes for removed.

**Fix.** `GetLastNodeID` reads both at one revision, and returns `ErrRebuilding` while the catalog is incomplete.

**Test.** `TestLastNodeIDIsUnavailableDuringARebuild`.

**Cost.** None.
