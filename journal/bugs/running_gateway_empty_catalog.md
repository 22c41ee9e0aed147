# running_gateway_empty_catalog

**Found by** a model-run check of recovery.

**Symptom.** Between the start of empty metadata members and `catalog restore`, a running gateway answered 404, ended streams, and acknowledged a delete that the restore undid.

**Cause.** Only a gateway's start checked that the catalog had storage nodes.

**Fix.** Each read of a video includes `c/shard-count`. A shard without it answers only if no rebuild is pending, and it has a record or 5 storage nodes have registered; the key is then written. Four nodes may have lost their disks together with the catalog. A process that has seen the key refuses a catalog without it until an incarnation begins. The fence could not serve as this evidence, because a running controller writes one into an empty catalog.

**Test.** `TestEmptyCatalogAnswersOnlyOnceItHasStorageNodes`, `TestEmptyNodesStartBeforeTheRebuildBesideARunningGateway`.

**Cost.** A new cluster with fewer than 5 storage nodes answers requests for videos with 503. [blank_nodes_open_empty_catalog](blank_nodes_open_empty_catalog.md) has raised that count to 12.
