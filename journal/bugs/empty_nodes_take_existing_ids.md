# empty_nodes_take_existing_ids

**Found by** a model-run check of recovery.

**Symptom.** Nodes with new disks that started before `catalog rebuild` got the IDs of intact nodes. Those exited, and most videos were unreadable.

**Cause.** An empty catalog and empty nodes look like a new cluster, and the first registration of an ID won.

**Fix.** The rebuild compares the registry with the rosters of the nodes that store fragments. If they list an ID only under another name, it deletes the registration and reserves the ID for that name, also if its node is down. A node whose ID is in use waits instead of exiting. The displaced one stops serving, and logs that it must be restarted on empty directories.

**Test.** `TestIntactNodeRegainsItsIDFromAnEmptyNode`, `TestEmptyNodesStartBeforeTheRebuildBesideARunningGateway`.

**Cost.** The operator empties the displaced nodes' directories. If 12 empty nodes have accepted uploads, both nodes with an ID have data, and the intact one waits until the restore is repeated without them.
