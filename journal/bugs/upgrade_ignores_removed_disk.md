# upgrade_ignores_removed_disk

**Found by** a model-run check of the fix of [rebuild_ignores_removed_disk](rebuild_ignores_removed_disk.md).

**Symptom.** A restore was the nodes' first start after the upgrade from v0.6.0. Four nodes started without a failed disk, the rebuild omitted four others, and it undid an acknowledged hide.

**Cause.** A roster of v0.6.0 has no count of data directories, and a missing count passed for an unchanged one.

**Fix.** Such a node counts like one with a new disk until a controller has replaced its roster.

**Test.** `TestRosterWithoutDiskCountDoesNotProveACompleteLog`, and the script of this name.

**Cost.** That one restore waits for every storage node, or for `declare-lost`. A rolling upgrade replaces the rosters as the nodes restart.

**What failed.** No narrower evidence was found: v0.6.0 stores nothing about a node's other disks, and a disk with markers need not have had a fragment.
