# dead_nodes_stay_in_roster

**Found by** a model-run check of the operator's tools.

**Symptom.** Four nodes were dead during a rebuild without a backup, and `node remove` answered 404. A later rebuild with one more node down waited for all five.

**Cause.** Unread nodes stay in the roster, but only registered ones could be removed.

**Fix.** `node remove` also accepts an unregistered node that the last rebuild has not read. Repair already treats its copies as lost. Health still does not name such a node.

**Test.** `TestRemovedNodeIsNoLongerUnread`.

**Cost.** None.

**What failed.** The first fix caused [unread_node_removed_with_fragments](unread_node_removed_with_fragments.md).
