# A video that was deleted just before the catalog's loss streamed through the rebuild

**Found by** the [model test](../model-test.md). The manual listed it as an exception.

**Symptom.** A gateway that had not polled between a delete and the loss of the catalog served the video until the rebuild ended.

**Cause.** A poll of the incomplete catalog counted as current, although it lists only the deletes during the rebuild.

**Fix.** Such a poll is no evidence, so the gateway reads the storage nodes' markers as in [deleted_video_in_outages](deleted_video_in_outages.md). It keeps polling the nodes that the incomplete catalog no longer lists.

**Test.** `TestIncompleteCatalogIsNoEvidence` in `takedown`.

**Cost.** Streams stop while a rebuild waits for 5 or more unreachable nodes.
