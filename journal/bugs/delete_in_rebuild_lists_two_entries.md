# delete_in_rebuild_lists_two_entries (open)

**Found by** seeds 101101, 101705 and 103565 of the model test with a trash, in the [last check](../checking-the-bug-round.md). `456c904e` fails them too. It was not run on processes.

**Symptom.** In the shrunk schedule of the first seed, a forced recovery continues from a member that has missed an overwrite. The video is deleted during that rebuild, and a second recovery follows.
The trash then lists the replaced version as an entry of its own, beside the last one. Both are in the trash, as they should be.

**Cause,** not confirmed. The delete probably makes the version that it sees an entry, and the rebuild adds the later one without merging them.

**No fix was tried.**

**Test.** `TestDeleteInARebuildLeavesOneTrashEntry` is the expected failure.
