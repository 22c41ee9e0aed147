# skipped_node_id_fails_test

**Found by** a model-run check of the operator's tools, on saturated cores.

**Symptom.** `TestEmptyNodesStartBeforeTheRebuildBesideARunningGateway` failed in 1 of 24 runs. Its message was not kept, but two storage nodes had logged catalog errors at their start.

**Cause.** The test drains the nodes with IDs above 12, and assumes that 12 remain. A registration that is retried skips an ID, which leaves 11, so the upload gets 503.
A build that skips one ID fails the test in that way.

**Fix.** The set-up starts a new cluster, up to 5 times, if an ID up to 12 is missing. The steps and assertions after it are unchanged.

**Test.** The same test, which now passes with that build.

**Cost.** One more start of a cluster in such a run.

**Rejected.** Keeping the 12 lowest IDs. An empty node could then get the skipped ID, and would not conflict with an intact one.

**Replaced.** The restart avoided the case. The test now always skips ID 1, keeps the 12 lowest IDs, and expects a conflict only of the empty nodes that got the ID of an intact one. The node with the skipped ID runs through the rebuild.
