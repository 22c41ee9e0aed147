# maintenance_suspends_deletion

**Found by** a model-run check of recovery.

**Symptom.** After a rebuild, one node that was down for maintenance suspended all deletion for up to 7 days.

**Cause.** The audit waited until the node was lost, which maintenance prevents.

**Fix.** It waits until the node has been down for `--repair-delay`.

**Test.** `TestDeletionResumesWhileANodeIsDownForMaintenance`.

**Cost.** None.
