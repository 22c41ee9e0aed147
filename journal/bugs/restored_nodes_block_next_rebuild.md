# restored_nodes_block_next_rebuild

**Found by** a model-run check of the operator's tools.

**Symptom.** Five nodes were drained and removed after a backup. Its restore listed them as drained. The next rebuild waited for them, and `node remove` got 409, which left only `declare-lost`.

**Cause.** The rebuild knew them as removed, but the controller's next roster listed every registered node.

**Fix.** The rebuild sets `IsUnlisted` in the registrations that it [drains](restored_nodes_block_deletes.md), and rosters omit those nodes. Their markers count toward no quorum.
The roster lists such a node again once it answers or is undrained, or if a rebuild has found it in a roster, since a backup may have an outdated flag. The flag is cleared when 5 other nodes have that roster.

**Test.** `TestRebuildAwaitsNoRemovedNodeThatABackupHasRegistered` and `TestReturnedNodeCountsTowardAQuorumOnlyOnceRebuildsAwaitIt`.

**Cost.** One optional field. A returned node counts only after a controller has published a roster. A gateway of v0.6.0 counts it at once, as it does a new node, and a controller of v0.6.0 still lists all.

**What failed.** Omitting the nodes without a flag was rejected by reasoning: five could return and acknowledge a write before any roster lists them.
That interval remained for removed nodes that register again by themselves: see [returned_nodes_count_before_roster](returned_nodes_count_before_roster.md).
