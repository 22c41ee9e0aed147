# drained_node_after_restore

**Found by** a model-run check of recovery.

**Symptom.** Nodes that were drained in the backup stayed `drained` although the rebuild recovered records on them. Their removal made every video unreadable.

**Cause.** Nothing examined a drained node again.

**Fix.** A new incarnation turns drained nodes into draining ones, and no storage node can be removed from an incomplete catalog.

**Test.** `TestNoNodeIsDrainedOrRemovableDuringARecovery`.

**Cost.** An empty node is `drained` again only after the first audit.
