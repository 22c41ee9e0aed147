# A salvage erases a later upload

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** An erasure was known only to retired nodes. After the rebuild a client uploaded a version, and rolled back. The salvage destroyed both versions.

**Cause.** The catalog removes an entry of the trash with all versions of its video, and erases a current version with its whole ID. The salvage applied a lost removal by those, or refused it.
A comparison of 72 pairs of a lost and a later history found 33 that kept a destroyed version or destroyed a kept one. Among them were a lost purge that erased the video, and a lost erasure that took the next upload.

**Fix.** `salvage_removals.go` removes only that version. If another version of its video outlasts it, that one first becomes current, or the entry of the trash (`ReplaceTrashEntry`).
If an erasure would cover any other surviving version, the video goes through the trash instead.

**Test.** `TestSalvageDestroysOnlyWhatAHistoryHasDestroyed` checks 30 pairs at once, with `--takedowns` first, and across a rebuild. One run with 399 pairs passed too.

**Cost.** A version that the client had replaced plays again, or is the one that an undelete restores.

**What failed.** The first attempt took the erasure's order from the erased record. The rollback had raised that above the upload's. The second covered only a video that was not deleted again.
