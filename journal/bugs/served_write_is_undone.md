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

**What failed.** In a prototype, a delete committed a pending key and removed it after its markers, and a lookup that found the key wrote them first.
With the storage nodes down, the test's lookup then got 503, although a lookup is promised to need only a metadata majority. By the argument above, every fix has that cost.
The other recovery tests and 40 model schedules passed. It was not extended to the other writes, listings, conditions and streams, and would add a transaction to every write.

Two designs were rejected by reasoning:

- Markers before the commit let a rebuild apply a write that got 412.
- If a second transaction makes a write visible after its markers, a delete or hide has no effect while fewer than 5 nodes can write, although they may still serve the video. It is documented to take effect then.

**Seen again** in `AllFeatures` with seed 9302 on `1e4ece2`: an upload lost its connection, was served for at least 85 s, and got 404 after a restore.
