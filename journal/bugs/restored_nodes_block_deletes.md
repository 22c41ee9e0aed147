# restored_nodes_block_deletes

**Found by** seed 1271 of the model test.

**Symptom.** After the restore of a backup from before 38 nodes were replaced, deletes got 503 although every existing node was up.

**Cause.** The backup registered the removed nodes again as active, and a delete may miss at most 27 nodes of its range that are not drained.

**Fix.** The rebuild starts the drain of each registered node that is absent and that the rosters no longer list.

**Test.** `TestRebuildDrainsNodesThatWereRemovedAfterTheBackup`.

**Cost.** Such deletes still get 503 until the drains end. A node that an earlier rebuild had declared lost may be drained too, and then needs `node undrain` if it returns.
