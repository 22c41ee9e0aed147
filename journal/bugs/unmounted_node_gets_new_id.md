# unmounted_node_gets_new_id

**Found by** a model-run reading of the operator's tools.

**Symptom.** After a rebuild without a backup, a node that started without its only disk got a new ID. It could not start once the disk was mounted.

**Cause.** Only the registry gave a name its earlier ID, and the node had not registered since the loss.

**Fix.** A node on empty directories gets the ID that the last rebuild lists for its name as unread, unless another node has it.

**Test.** `TestUnreadNodeKeepsItsIDIfItStartsWithoutItsDisk`.

**Cost.** A replacement under the same name inherits the ID too, as it does after a restore.

**What failed.** Refusing the name until `node remove` was not built: the removal waits for repair, which in a small fleet needs the node.
