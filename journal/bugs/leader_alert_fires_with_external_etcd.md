# The alert for a leaderless shard always fired with an external etcd

**Found by** a model-run check of the operator's tools, by reading.

**Symptom** `VodstoreCatalogShardWithoutLeader` fired in a healthy cluster without metadata members.

**Cause** The rule took the absence of the members' metric for an outage.

**Fix** The absence counts only if the metric existed in the last day.

**Test** `TestLeaderlessShardAlertNeedsMetadataMembers` failed before, in `promtool`.

**Cost** After a day without any member, only `VodstoreNodeDown` fires.
