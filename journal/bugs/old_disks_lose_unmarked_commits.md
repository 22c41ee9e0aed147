# Disks from a drain make the controller delete the only copies

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** All members returned on snapshots from a drain. The controller left 2 to 4 of 6 videos with 7 fragments, before any rebuild.

**Cause.** The snapshot had the intents of moves that were committed later. The collector aborted them and deleted their copies, although the former homes were gone.

**Fix.** An abandoned copy is retired only if its node lacks it, or [its home is verified](../verified-deletion.md). Otherwise only the intent ends, and an audit makes the copy a source of the repair. An upload's intent has the same hazard, so it expires only while at most 4 of its nodes are absent. Disks that lack the end of a drain are now refused too.

**Test.** `TestCopiesOfIntentsReplaceMissingHomes`, `TestUploadIsNotAbortedWhileFiveOfItsNodesAreDown` and `TestOldDisksInEverySubsetAndOrder`.

**Cost.** One call for each failed copy, and one read of the home for each complete but uncommitted one, which delays that shard's deletions. A failed upload keeps its files while over 4 of its nodes are down and not draining.
