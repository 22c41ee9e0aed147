# external_etcd_old_takedown

**Found by** a model-run reading of the project's history.

**Symptom.** An external etcd that is restored from a snapshot of the middle of a rebuild has that rebuild's takedowns. The next rebuild deleted the videos that had been uploaded under those IDs since.

**Cause.** `catalog rebuild` cannot tell that snapshot from a rebuild that is still running.

**Fix.** With an external etcd, every new incarnation drops the takedown keys, as a forced recovery does. The deletions remain, with their order, in the catalog and in markers. The command must run before a controller starts on the snapshot.

**Test.** `TestNewIncarnationDropsTakedownsOfAnExternalSnapshot`. It was not run on separate processes.

**Cost.** With an external etcd, a delete before a repeated `catalog rebuild` precedes a version whose order is over 14 s ahead of the cluster's time.
