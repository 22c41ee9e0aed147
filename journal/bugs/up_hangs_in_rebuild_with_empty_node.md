# up_hangs_in_rebuild_with_empty_node

**Found by** a model-run check of operations.

**Symptom.** `vodstore up` did not start a cluster that had lost its catalog and one storage directory.

**Cause.** The empty node waited for the rebuild, which needs a controller, which `up` started only once all storage nodes were ready.

**Fix.** During a rebuild, `up` starts the remaining processes without waiting for storage nodes. Starting the controllers first would not suffice, because the rebuild also needs the storage nodes of later batches.

**Test.** `TestClusterStartsWithANewStorageNodeDuringARebuild`.

**Cost.** During a rebuild, more than 32 processes may start at once.
