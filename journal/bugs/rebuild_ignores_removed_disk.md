# rebuild_ignores_removed_disk

**Found by** a model-run check of the fix of [rebuild_ignores_replaced_disk](rebuild_ignores_replaced_disk.md).

**Symptom.** A rebuild ran without 4 nodes while 4 others had started without the `--data-dir` of a failed disk, and undid an acknowledged hide.

**Cause.** The remaining disks had rosters, so those nodes passed for complete.

**Fix.** Each disk's roster has the node's number of data directories. A node with fewer counts like one with a new disk, until the controller has sent its markers again.

**Test.** `TestNodeAwaitsTheMarkersOfARemovedDisk`.

**Cost.** A rebuild waits for one more node for each such node. A roster of v0.6.0 has [no count](upgrade_ignores_removed_disk.md).
