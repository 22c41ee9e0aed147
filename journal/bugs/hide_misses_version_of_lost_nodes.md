# hide_misses_version_of_lost_nodes

**Found by** a model-run check of the fix of [returned_nodes_undo_hide](returned_nodes_undo_hide.md).

**Symptom.** A file was hidden after `declare-lost`. The nodes returned, and after a rebuild their version served the file.

**Cause.** Two hides stored no hiding:

1. `PUT public-files`, which the console uses.
2. Any hide after a further rebuild during which the lost nodes ran on empty directories. They keep their IDs, so that rebuild saw no lost or removed node.

**Fix.** Every hide after any rebuild stores a hiding, because no rebuild can prove that it has read every disk. Without known lost nodes its order is the end of the last rebuild, so that the clock at the time of the hide has no effect on later uploads.
A `PUT` that is not additive stores its list as a restriction. It also raises the order of the patterns of the known versions, so a rebuild applies the restriction only to the others.

**Test.** `TestHideAppliesToLostNodesThatRanOnEmptyDisks`, `TestWholeListOfPublicFilesRestrictsVersionsOfLostNodes`, `TestWholeListOfPublicFilesStoresARestriction`, `TestHideWithAWrongClockAffectsNoLaterUploadWithoutLostNodes`.

**Cost.** In a cluster that has had a rebuild, each hide and each such `PUT` takes one more round of markers, and a key with its patterns that never expires. An unchanged list can get a new revision.
A rebuild reads no manifest, so a restriction drops every pattern that its list does not certainly cover, and can hide more than the `PUT` would have.
If the cluster's time was ahead at the end of a rebuild and steps back, a further rebuild can apply a hide to a later upload.

**What failed.** These designs were not built:

- A flag in the rosters for "nodes were lost" misses disks that were unmounted without `declare-lost`.
- Storing the withdrawn paths as exclusions misses the files that only the lost version has.
- A list of the versions that the `PUT` knew would exempt their later patterns on the lost nodes.
