# A rebuild removed a version that the previous one had recovered

**Found by** a test of rebuilds after `declare-lost`.

**Symptom.** All homes of a version were declared lost, and its ID was uploaded again. The nodes returned, and a rebuild retained the earlier version. The next rebuild without a backup removed it.

**Cause.** The new upload found no predecessor, so its `FirstCreatedAt` follows the earlier version. A rebuild without the catalog takes that for proof of a deletion in between.

**Fix.** A rebuild that retains such a version raises its generation to `FirstCreatedAt`, as an adoption does, and writes the record's marker to its witnesses and homes.
The condition is on the markers, not on the catalog, so a rebuild that is interrupted before it has written any repeats the write.

**Test.** `TestVersionOfReturnedLostNodesStaysRetained`.

**Cost.** One more marker on each witness and home of such a version.
