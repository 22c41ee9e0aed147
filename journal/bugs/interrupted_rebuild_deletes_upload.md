# interrupted_rebuild_deletes_upload

**Found by** a model-run check of recovery.

**Symptom.** A video was deleted during one rebuild and uploaded again after it. An interrupted and repeated `catalog rebuild` deleted the upload and its files.

**Cause.** The command wrote the rebuild's state first and dropped the earlier `takedown/` keys later. Its repetition found an incomplete rebuild, and kept the keys as its own.

**Fix.** One transaction of shard 0 writes the state, the fence and the reserved node IDs. The state names the incarnation since which the catalog has been incomplete, and a shard keeps its takedowns only if it had entered that one. The controller takes the remaining shards into the incarnation before it lists any marker, so an interrupted `catalog rebuild` needs no repetition. Dropping the keys in every incarnation would be simpler, but would leave the deletes before a repeated command to an order by the clock.

**Test.** `TestInterruptedCommandKeepsOnlyTakedownsOfAnIncompleteRebuild`, `TestControllerFinishesAnInterruptedRebuildCommand`.

**Cost.** Two fields in `c/rebuild`. A delete gets 503 until its shard has entered the incarnation.
