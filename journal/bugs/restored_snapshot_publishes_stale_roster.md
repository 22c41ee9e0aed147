# A running controller published the roster of an external etcd's snapshot

**Found by** a model-run search for other sites of [closed_catalog_publishes_stale_roster](closed_catalog_publishes_stale_roster.md).

**Symptom.** A snapshot from before 16 of 28 storage nodes had joined was restored while the controller ran. After `catalog rebuild`, 22 and 26 of 71 acknowledged videos got 404 in two runs, and health was `ok`.

**Cause.** Nothing marks a restored snapshot as outdated before the command. The controller sent its registry as the roster, in which the later nodes then counted as removed, so the rebuild did not wait for them.

**Fix.** A roster's request has the highest ID that the catalog has assigned. A storage node keeps the names above it. Every rebuild reserves the IDs of the rosters that it reads, so later removals still apply.

**Test.** `TestRebuildAwaitsTheNodesThatARestoredSnapshotLacks`.

**Cost.** One optional field in the request, and one read for each change of the roster. Nothing new is stored. The controller and the storage nodes must be upgraded.
Running gateways still answer from the snapshot until the command.
