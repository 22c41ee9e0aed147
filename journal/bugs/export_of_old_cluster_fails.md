# export_of_old_cluster_fails

**Found by** a model that tested the fix of [first_export_omits_deleted_ids](first_export_omits_deleted_ids.md), which had caused it.

**Symptom.** An exporter that was upgraded before its gateways failed at the end of each comparison, and never caught up.

**Cause.** v0.8.0 has no list of deleted IDs, and answers 404.

**Fix.** The comparison then ends without that list. Its checkpoint looks like one of v0.8.0, so each later start compares again until the gateways have been upgraded.

**Test.** `TestRepeatedRestoreFollowsTheExport/a_checkpoint_of_v0.8.0_starts_a_comparison` failed without it.
