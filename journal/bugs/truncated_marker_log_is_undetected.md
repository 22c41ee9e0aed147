# A truncated marker log counted as complete

**Found by** a review of the rebuild's assumptions.

**Symptom.** A node whose `markers.log` was deleted or truncated reported no damage, so a rebuild without 4 other nodes could miss an acknowledged write.

**Cause.** Every prefix of a log is a valid log, and nothing outside it recorded its length.

**Fix.** After each fsync the log's size is written to `markers.size`. A shorter log counts as damaged. The next append first writes a damage marker, since the log then grows past that size again.
Compaction durably removes the size file before it replaces the log. The size is only a lower bound, so it needs no fsync of its own.
A first draft let compaction replace an absent log, which would have overwritten a concurrent append.

**Test.** `TestTruncatedLogIsReportedAsDamaged`, `TestLossOfSyncedLinesIsDamageUntilItExpires`, `TestLossOfUnsyncedLinesIsNoDamage`.

**Cost.** One small read for each append and one small write for each fsync; neither was timed. A loss is not detected if the size file is lost too, or before the first fsync after an upgrade.
After a power failure the size may omit the last appends. A log that v0.6.0 compacts after a downgrade may count as damaged after the next upgrade, which only makes a rebuild wait for more nodes.

## A lost size file

The roster now records that the size file exists, so its loss counts as damage. A disk that has lost the roster too counts as new. Compaction resets the file instead of removing it.
`TestLossOfSyncedLinesIsDamageUntilItExpires` has the cases. A loss of the size file alone now counts as damage too, since nothing shows that the log is whole.
