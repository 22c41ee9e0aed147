# served_write_is_undone

Open.

**Found by** a model-run check of the journal and the history.

**Symptom.** A write that readers have seen, but that was never acknowledged, is undone if the catalog is lost before a node that the rebuild reads has its marker.

**Cause.** A write is visible from its commit, and its markers follow.

**Fix.** None. Such a write is now [decided once](../final-rebuilds.md), by the first rebuild.

**Test.** `TestServedWriteSurvivesTheLossOfTheCatalog` is an expected failure.

**Cost.** None.

Markers before the commit would let a rebuild apply a write that got 412. A second transaction that makes a write visible after its markers would work, but changes every read and write of a video, and was not built.

One such write is decided twice: the first upload of an ID that a rebuild finds in the catalog, but on no node that it reads. It keeps the video and discards the markers, so the next loss of the catalog without a backup
leaves the version ambiguous. Ending that would take a scan for the records that have no marker in every rebuild with an unread node.
