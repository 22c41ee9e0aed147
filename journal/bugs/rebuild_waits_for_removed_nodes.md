# rebuild_waits_for_removed_nodes

**Found by** a model-run check of operations.

**Symptom.** Nodes that were down during one rebuild, and were drained and removed later, were awaited by every later rebuild.

**Cause.** The roster lists the last rebuild's unread nodes that are not registered, and a removal left that entry.

**Fix.** The removal's transaction deletes it.

**Test.** `TestRemovedNodeIsNoLongerUnread`.

**Cost.** None. Nodes that v0.6.0 has removed in this way stay in the roster until a `declare-lost`.
