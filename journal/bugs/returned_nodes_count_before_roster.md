# returned_nodes_count_before_roster

**Found by** a model-run check of the fix of [restored_nodes_block_next_rebuild](restored_nodes_block_next_rebuild.md).

**Symptom.** Five removed nodes returned and were undrained while no controller ran. A delete that only they stored got 204. On separate processes, a rebuild did not wait for them, and listed the video again.

**Cause.** Their IDs were below the roster limit, so they counted toward quorums although no roster listed them.

**Fix.** A node that registers again after it was removed or declared lost gets `IsUnlisted`, which the controller clears once 5 other nodes have a roster with it. The controller's markers of removals observe the flag too.

**Test.** `TestRemovedNodeThatRegistersAgainCountsOnlyOnceARosterListsIt` failed before.

**Cost.** Like a new node, such a node does not count until an upgraded controller reaches 5 others, or all if there are fewer. A storage node or gateway of v0.6.0 keeps the bug.

**What failed.** With the flag alone, a rebuild directly after the return of lost nodes could not apply a hide unless 5 others were up, and did not end. It now counts every node, since it has just published a roster (`TestRebuildAppliesAHideOnLostNodesThatHaveJustReturned`).
