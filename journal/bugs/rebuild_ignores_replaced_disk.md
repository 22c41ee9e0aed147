# rebuild_ignores_replaced_disk

**Found by** a model-run check of suspected causes.

**Symptom.** A rebuild ran without 4 nodes while 4 others had one blank disk or a damaged line, and undid an acknowledged hide.

**Cause.** The union of a node's rosters concealed a disk without one, and damaged lines were skipped silently.

**Fix.** Both lower the limit of unread nodes. A new disk does so until the controller has sent the node's markers again. Compaction replaces damaged lines by a marker that lasts 90 days. A torn append is no damage, because it was never acknowledged.

**Test.** `TestReplacedDiskIsNewUntilItsMarkersArePublished`, `TestEveryLossOfACompleteLineIsReported` and `TestDamagedLogLowersTheLimitOfUnreadNodes`.

**Cost.** A rebuild waits for one more node for each such node. Zero bytes that reach exactly to the end of a line or of the log look like a torn append, and go unnoticed.

## Zero bytes

`markers.size` now also has a CRC-32 of the synced bytes, which each fsync extends by reading back the appended ones. Zero bytes within them are damage (`TestLossOfSyncedLinesIsDamageUntilItExpires`).
The lines that an earlier release wrote are covered after the next compaction that changes the log.
