# One member's damaged incarnation file closed the catalog

**Found by** a model-run check of the fix for [damaged_member_database](damaged_member_database.md).

**Symptom.** One inverted bit raised the number in one member's `shard-000.incarnation`. After a restart of all members, the two intact ones counted as empty, and advised a forced recovery, which would have erased them.

**Cause.** The file was corrected only once the shard had a leader, which the file prevented. An invalid file also made a sole member's intact database count as empty.

**Fix.** The database is synced before the file is written, so a greater number in the file is always wrong. Its member starts first, and corrects it without a leader. An invalid file counts as incarnation 0 until then.

**Test.** `TestDamagedIncarnationFileDoesNotCloseShard`.

**Cost.** One more commit of the database for each incarnation. Health names an invalid file, but not a wrong number.
