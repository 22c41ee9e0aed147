# external_etcd_old_takedown

**Found by** a model-run reading of the project's history.

**Symptom.** An external etcd that is restored from a snapshot of the middle of a rebuild has that rebuild's takedowns. The next rebuild deleted the videos that had been uploaded under those IDs since.

**Cause.** Neither `catalog rebuild` nor a controller could tell that snapshot from a rebuild that is still running.

**Fix.** With an external etcd, every new incarnation drops the takedown keys. The deletions remain, with their order, in the catalog and in markers.
The roster records the incarnation of the last rebuild that has ended. A controller that finds its own there, while the catalog has partitions to apply, begins a new incarnation.

**Test.** `TestNewIncarnationDropsTakedownsOfAnExternalSnapshot`, `TestSnapshotOfAnUnfinishedRebuildDeletesNoLaterUpload`. Neither runs separate processes.

**Cost.** One roster field. Storage nodes of v0.6.0 do not keep it.

**What failed.** The first fix required the command to run before any controller started.
