# up_skips_storage_nodes

**Found by** a model-run check of operations.

**Symptom.** After the directory of a removed node was deleted, `up` omitted the nodes with higher numbers, and 11 of 20 videos got 503.

**Cause.** It stopped at the first missing directory.

**Fix.** It lists `data/`.

**Test.** `TestStorageNodesAfterAGapInTheIndexesStart`.

**Cost.** None.
