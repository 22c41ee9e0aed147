# served_write_is_undone

**Found by** a model-run check of the journal and the history.

**Symptom.** A write that readers have seen, but that was never acknowledged, is undone if the catalog is lost before a node that the rebuild reads has its marker.

**Cause.** A write is visible from its commit, and its markers follow.

**Fix.** [Pending writes](../pending-writes.md): whoever meets a write without markers sends them first, or answers 503.

**Test.** `TestServedWriteSurvivesTheLossOfTheCatalog`, `TestNoAnswerRevealsAPendingWrite`, and the model test, which no longer forgets answers at a loss. The fault checker has no exception for it.

**Cost.** A second transaction for each write. A lookup of a video with a pending write needs 5 storage nodes.

**What failed.** The bug was first left open, to keep lookups independent of storage nodes. In a prototype, a delete committed a pending key and removed it after its markers, and a lookup that found the key wrote them first.
With the storage nodes down, the test's lookup then got 503, although a lookup is promised to need only a metadata majority. By the argument above, every fix has that cost.
The other recovery tests and 40 model schedules passed. It was not extended to the other writes, listings, conditions and streams, and would add a transaction to every write.

Two designs were rejected by reasoning:

- Markers before the commit let a rebuild apply a write that got 412.
- If a second transaction makes a write visible after its markers, a delete or hide has no effect while fewer than 5 nodes can write, although they may still serve the video. It is documented to take effect then.

**Seen again** in `AllFeatures` with seed 9302 on `1e4ece2`: an upload lost its connection, was served for at least 85 s, and got 404 after a restore.
