# served_write_is_undone

Open.

**Found by** a model-run check of the journal and the history.

**Symptom.** A write that readers have seen, but that was never acknowledged, is undone if the catalog is lost before a node that the rebuild reads has its marker.

**Cause.** A write is visible from its commit, and its markers follow.

**Fix.** None. Such a write is [decided once](../final-rebuilds.md), by the first rebuild.

No rebuild can do better. In one history a gateway commits a delete, a lookup sees it, and the gateway dies before any marker. In the other, the gateway dies before the commit. The catalog is then lost, and every storage node is the same in both.
So a write would have to reach storage nodes before any reader sees it. Markers that announce it beforehand only move the question: the second history then has them too.

**Test.** `TestServedWriteSurvivesTheLossOfTheCatalog` is an expected failure. `TestAllFeatures` kills the gateways before a restore, and logs a history that only this bug explains.

**Cost.** None.

**What failed.** Three designs were rejected by reasoning, and not built:

- Markers before the commit let a rebuild apply a write that got 412.
- If readers write the missing markers before they answer, a lookup needs 5 storage nodes. It is promised to need only a metadata majority.
- If a second transaction makes a write visible after its markers, a delete or hide has no effect while fewer than 5 nodes can write, although they may still serve the video. It is documented to take effect then.
