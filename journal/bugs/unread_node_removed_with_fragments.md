# unread_node_removed_with_fragments

**Found by** a model-run check of the fix of [dead_nodes_stay_in_roster](dead_nodes_stay_in_roster.md).

**Symptom.** Four of 12 nodes missed a rebuild without a backup, and a fifth failed. `node remove` accepted the four, although they had fragments that the video needed. Erasing the removed nodes lost it.

**Cause.** An unregistered node cannot be drained, and its removal had no check instead.

**Fix.** It gets 409 while any video lacks a fragment, and 503 until the controller has counted them.

**Test.** `TestUnreadNodeIsRemovedOnlyAfterRepair`, and the end of `TestRebuildWaitsForLateNodesUntilTheyAreDeclaredLost`.

**Cost.** Fragments that are missing from other nodes delay the removal too, and an unreadable video must be deleted first.

**What failed.** Registering the node for a drain would need an address and a format level, which the roster lacks. That was not built.
