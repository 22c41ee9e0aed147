# renewal_overloads_members

**Found by** measuring the [renewal of cached reads](storage_restart_stops_starts_without_members.md), which no release has.

**Symptom.** With 132 gateways, after a million writes, a member on 3 cores was saturated. Writes fell from 1,000 to 50 a second, and the median lookup took 742 ms.

**Cause.** Each poll lists the writes that are in no segment of the log yet. Every write has its own key there, and etcd's index keeps a deleted key until the compaction, for 1 to 2 hours. A poll visits all of them.

**Wrong guess.** A calculation from the returned data looks harmless: 132 gateways and 16 shards add 422 reads a second to 2,244 other polls, and 1,000 changes a second of about 70 bytes make 9 MB/s. But that rate leaves 3.6 to 7.2 million deleted keys, which 26 rounds a second would visit.

**Fix.** A gateway waits for the sum of its polls' durations times the number of gateways, between 5 s and 5 minutes. All gateways together then run about one poll at a time. The shorter of a shard's last two polls counts, so an election changes nothing. A later renewal can only fail a proof, so no takedown depends on it.

**Measurement.** One real member with 16 shards and one client process shared 3 cores. The client ran 132 gateways' takedown polls and renewals with empty caches, the controller's numbering, and writes of only the log's key. The million keys were put and deleted in batches. Each row is one run of 10 to 45 s, unless it says otherwise.

| Load | Renewal | Member's cores | Writes/s | Lookup p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Idle | None | 0.50 | 0 | 0.9 ms | 4 ms |
| | Every 5 s | 0.56 | 0 | 0.9 ms | 6 ms |
| | Fixed (every 5.4 s) | 0.62 | 0 | 1.1 ms | 7 ms |
| First seconds of a bulk write | None | 1.13 | 1,002 | 1.1 ms | 14 ms |
| | Every 5 s | 1.36 | 998 | 1.6 ms | 49 ms |
| After a million writes | None | 1.46 | 983 | 1.4 ms | 57 ms |
| | Every 5 s | 2.67 | 50 | 742 ms | 3,752 ms |
| | Fixed, from 45 s after the start of all gateways | 1.58 | 968 | 1.6 ms | 78 ms |
| The same, in a second run | None | 1.58 | 894 | 8.6 ms | 149 ms |
| | Fixed, for 6 minutes from the start of all gateways | 1.91 | 732 | 3.5 ms | 238 ms |

In the first run's 45 s, nearly all gateways were waiting, so its figures are too good. The second includes their first two rounds at 5 s, and averaged one round in 73 s for each gateway. Its 64 writers wait for their answers, so slow calls lower the rate. More than a million keys were not measured.

**Rejected,** by reasoning:

| Option | Why not |
| --- | --- |
| Reading only the segments | They lack pending writes, and all writes without a controller. A renewed read could then miss a takedown. |
| The controller stores a revision up to which the log is complete | It would remove the scan, but needs a new key and a write each second in every shard. |
| Counting the writes instead of timing the polls | A restarted gateway does not know the earlier ones. |

**Test.** `TestGatewaysTogetherRunAboutOnePollAtATime` fails without the longer interval, and if one slow round counts.

**Cost.** For up to 2 hours after a bulk write, a large cluster renews less often, which widens [outage_follows_node_start](outage_follows_node_start.md). The controller still scans those keys once a second.
