# Starts without a metadata majority

## Problem

With 2 of 3 members down, every start failed, most after 10 s, and a restarted gateway served nothing. A start must not return a replaced version, a deleted video, a hidden file or a pending write,
and a gateway cannot tell an outage from a partition behind which the majority keeps writing.

## Options

Only the last was built. The figures of the others are calculated for 1,800 nodes, 100 gateways and 1,000 starts a second.

| Option | Why not |
| --- | --- |
| A stale read from one member | Wrong behind a partition, and for a member that lagged before the outage. |
| Storage nodes grant a lease during which they refuse markers | One cut-off gateway would stop all writes. |
| Rebuild the video from its markers | It alone needs no member. But only the homes know a first upload, so each cold start asks every node: 1.8 million queries a second. Each node needs an index of about 100 MB, and the markers lack read replicas and extra copies, so capacity would fall in the outage. Every new kind of state would need code in a second place. |
| A stale read, refused if any marker of the video is recent | It needs no change of the markers, but a video that was written just before the outage would not start until its end. |
| **A stale read at revision R, and a quorum without a marker above R** | Chosen: 52 queries for each start. |

## Design

- The fallback replaces one transaction, below the catalog's code. The trash, availability periods and hidden files were being added at the same time, and bind it without a line of their own.
- A marker carries the revision of its commit, and a node keeps the highest for each of its last 32,768 to 65,536 videos. Memory suffices: a storage node can start only while a majority exists, so in an outage it is older than the member's state. One that is younger does not count.
- The member reports when it last knew that it had every commit. The age limits the lease, and selects the nodes that count.
- With more than 32 nodes, only removals had reached their range. Now every write except a first upload does, before any reader sees it. It costs up to 41 calls instead of 24, and an overwrite or a hide stays pending while over 27 undrained nodes of its range are down.
  Drained nodes are left out, because a test with 29 of 41 nodes drained and stopped had shown that uploads must not wait for them. A node therefore counts for a range only [from 20 s after its undrain](bugs/undrained_nodes_stop_starts_without_majority.md).
- A gateway's own last read has a revision and an age too, so the same proof covers an outage of all members, for the videos that it has read. It [renews those reads](bugs/storage_restart_stops_starts_without_members.md) while the members answer.
- Failing early needs positive evidence, because an election or a slow disk must not fail a write. A serializable read needs neither a leader nor a disk, so it tells a dead majority from a busy one. Fixed silences of 3 s and 5 s were considered: the first fails writes on a slow disk, and the second misses the target for paused members.

## What remains

- With no member, cold videos do not start, and a restarted gateway has no registry. Only the rebuild from markers would change that.
- An unacknowledged delete that has missed its range is visible on the majority's side. A cut-off gateway can still start that video.

**A wrong guess:** a member that answered no serializable read for 1.5 s counted as down. Three running members that lacked CPU time then failed 26 requests in a fault test, which had waited and succeeded before. Silence now counts only after the 10 s for which any call waits, so the first writes of such an outage miss the 1 s. Refused connections still count at once.

## The rules after v0.7.0

A member runs if it has been up since it last had a leader. Dead members are noticed at once, silent ones after 2 s, and members that reach no other after 10 s. Until then a write waits, as it does during an election.

Once a shard has been silent for 0.2 s, a gateway reads the video's keys from one member, or from its own last read. It then asks the storage nodes whether they have the marker of a later write.
It needs the quorum of a takedown: all but 4 nodes, or 36 of the video's range of 52. The request gets 503 in these cases:

| Case | Why |
| --- | --- |
| The video has a pending write, or one that the member has missed | The answer could be outdated. |
| Too few storage nodes answer. One that has restarted since the member was cut off, or since that last read, does not count, and each that was added or removed since needs a further answer. | They might be the only ones that know of a write. |
| The video does not exist, in a cluster of over 52 nodes | Only its homes would know of a first upload. A smaller cluster answers 404. |
| The member was cut off over 24 hours ago, the catalog has been rebuilt since, or any node runs v0.7.0 | The markers prove nothing then. |

`vodstore_gateway_fallback_reads_total` counts these reads by `result`: `member`, `cache` or `failed`.
