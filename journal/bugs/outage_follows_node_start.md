# outage_follows_node_start

**Open.** It remains of [storage_restart_stops_starts_without_members](storage_restart_stops_starts_without_members.md) and [undrained_nodes_stop_starts_without_majority](undrained_nodes_stop_starts_without_majority.md), whose fixer found it by reading.

**Symptom.** Metadata fails within 5 s of a storage node's start, or 20 s of its undrain. That node counts as down in every proof of the outage. With 5 such nodes, or 17 of a range, starts get 503. [Slow polls](renewal_overloads_members.md) extend the 5 s to at most 5 minutes.

**Cause.** The node's memory begins after the gateway's last read, so it may have forgotten a write in between. A writer may omit an undrained node for 20 s.

**Attempts.**

| Change | Result |
| --- | --- |
| Renewing every second | The test still fails. The gap only shrinks, for five times the polls. |
| Counting a node whose memory is up to 5 s short | `TestProofNeedsAQuorumThatRemembersTheTimeSinceTheRead` fails. The 5 holders of a delete in that time would give the same answers, so the video would start. |
| Counting a node from its undrain | The undrain's test passes, and the same test fails for the same reason. |

**Not tried.** A starting node could read the recent IDs from every shard's change log, and vouch for all others. Each of its starts would then need those slow scans.

**Test.** `TestStartSurvivesAnOutageRightAfterARestartOfStorageNodes` and `TestProofSurvivesAnOutageRightAfterAnUndrain` are expected failures.
