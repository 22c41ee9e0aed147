# returned_nodes_await_down_node

Ended by [retirement](../retired-nodes.md): a returned node never counts. The refusal with fewer than 5 other nodes is the ordinary limit of a write.

**Found by** a model-run check of the fix of [returned_nodes_count_before_roster](returned_nodes_count_before_roster.md), which caused it.

**Symptom.** 10 of 15 nodes were declared lost, and returned while one of the other 5 was down. With 14 nodes up, uploads got 503 until that node was removed.

**Cause.** The returned nodes counted only once 5 of the others had a roster with them, so one failure among the 5 blocked all.

**Fix.** None. Restart or remove the node that is down.

**Test.** `TestReturnedLostNodesAcceptAnUploadWhileOtherNodesAreDown`, an expected failure.

**Cost.** None.

**What failed.** `e66edd2e` also counted a lost node once at most 4 of the listed and lost nodes lacked the roster, which ended the refusals. By reading, a rebuild could then miss its writes, including deletes,
if every node with that roster was down and 4 nodes of an earlier declaration returned instead. It was reverted, because data and takedowns take precedence over availability.
