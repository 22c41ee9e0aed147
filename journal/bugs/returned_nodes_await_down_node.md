# returned_nodes_await_down_node

**Found by** a model-run check of the fix of [returned_nodes_count_before_roster](returned_nodes_count_before_roster.md), which caused it.

**Symptom.** 10 of 15 nodes were declared lost, and returned while one of the other 5 was down. With 14 nodes up, uploads got 503 until that node was removed.

**Cause.** The returned nodes counted only once 5 of the others had a roster with them, so one failure among the 5 blocked all.

**Fix.** A lost node of the last rebuild also counts once at most 4 of the listed and lost nodes lack the roster. A rebuild reads at least 8 nodes, so it learns of it. This matters only with fewer than 9 other nodes.

**Test.** `TestReturnedLostNodesCountOnceAtMostFourNodesLackTheRoster` failed before.

**Cost.** By reading, a rebuild can miss such a node if every node with that roster is down, and at least 4 nodes of an earlier declaration, which never knew it, return in their place.

**What remains.** If more than 4 lack the roster, the limit of [uploads_refused_on_added_nodes](uploads_refused_on_added_nodes.md) applies.

**What failed.** The same rule for removed nodes was rejected by reasoning: the rosters of lost nodes omit them.
