# Recovering only from complete knowledge

## Problem

On `a4af35a` a restore could delete a current version, answer 404 for most of the catalog, revive deleted videos and republish hidden files. The faults had four causes.

1. The rebuild ran on whichever nodes were up, and again for each late node, beside clients' writes. A timer ended the wait.
2. A marker was sent once, to the homes, and its failure was ignored. Nothing repaired the markers of deletions.
3. Wall clocks ordered an upload after a deletion, two changes of public files, and a marker against a backup.
4. Gateways learned of a rebuild by polling, and their background readers never did.

It also took 6 to 18 hours at 40 million videos: one transaction for each video, and a scan of every log for each partition.

## Repaired markers or a point-in-time log

The log was designed but not built, so this comparison is by reasoning.

| | Snapshots and an ordered log of each shard, erasure-coded | Markers |
| --- | --- | --- |
| Covers | Every key, by one mechanism | What has a merge rule: not premieres or drains |
| Order | etcd's revisions, with a rule for each fork after a forced recovery or a new shard count | One number for each video; no forks |
| Acknowledged writes | Each waits for its shard's one shipper, which needs an election and a fence. An asynchronous log loses the tail | The gateway writes them itself |
| Found without a catalog | By asking the storage nodes, so it needs a roster too | The same |
| Known to be complete | No gap proves that no tail is missing, so it needs the same count of unread nodes | At most 4 nodes unread |
| Five holders are lost | A gap ends the replay of a whole shard, 2.5 million videos | At worst the writes that reached only those five |
| Logs of `a4af35a` | Need the marker code as well, with all its faults fixed | Are the same format |

The log's attraction was that it knows when it is complete, and the fifth row shows that it does not. With the last row it would have added a mechanism and removed none. Markers were kept.

## The argument

- **Quorum.** A write is acknowledged with its marker on at least 5 nodes. The pass runs with at most 4 unread. So it sees every acknowledged write, and a late node has nothing to add. Late passes were deleted.
- **Which nodes exist.** Every node stores a roster, and the rebuild expects their union, so an outdated roster can only make it wait. For logs without one, the homes in a sample of each node's records stand in.
- **No answer before the end.** Every read of a video's keys also reads the shard's suspension key, in the same transaction. That closed the cached 404s of the takedown monitor and the expiry of a rolled-back version without a line in either.
- **One concurrent writer.** Only deletes run beside the pass, and each starts by writing `deleted/<id>`. That one condition guards a video, so 108 videos share a transaction.
- **Order.** A commit reads the ID's last deletion and raises its creation time above it, and patterns store their order. The filter by the backup's time is gone, at the price that a restore reads every marker.
- **Erosion.** Deletions have no fragment to travel with. Handing logs over in a drain would not cover a dead node, so the controller republishes them from the catalog to 12 witnesses on a hash ring. A change of one node affects 12 others.

## Expiry of deletion keys

File links never expire, so forgetting a deletion would revive them for a later video with that ID. A horizon for each shard, or a table of hashed buckets, soon gives every new video a key of its own.
Instead the record carries the creation time of its ID's first version, in 1 byte for a first upload. Older paths are refused, and the key is needed only while a backup may lack the deletion.

## Speed

A node reads its logs once for a pass and keeps them in memory. The controller reads one partition while it writes the previous one, and reads one key instead of seven for an ID that has only a current record.
These changes were not timed separately. On `bf01f45`, 2 million videos took 97 and 101 s without a backup, or 20,000 a second, with every role on one 8-core VM; `a4af35a` was reported at 600 to 2,000.
That extrapolates to 34 minutes for 40 million against a target of 30, and a run with separate machines is outstanding. On a shared machine with a load average of 100 on 32 cores the same rebuild took 205 s.
Decoding a video's 12 markers takes 12 of the controller's 76 µs, so a more compact wire format seemed to gain little.

A restore with a fresh backup became slower, because it now reads every marker. A filter by log position instead of by time could restore its speed without a clock.

## Wrong guesses

- Republished deletions first claimed to end all versions of a lower order. A deletion of `a4af35a` may have a higher order than a later upload, whose files a second rebuild would then have deleted. Only the original marker of a new deletion makes that claim.
- Closing the catalog seemed enough. An empty catalog that nobody has told of its loss is open until the first storage node registers, and a gateway became ready in that window. It now waits for a storage node.
- The model test found a delete during a rebuild undone by a second loss, because its marker could not know the orders of unread versions. A marker that deletes everything could outlive its rebuild and delete a later upload.
  So creation times are now capped at 10 s ahead of the cluster's time, and that marker's order is 14 s ahead of it (at first a minute; see [late-markers.md](late-markers.md)). Only this double fault depends on clocks: on most of them, not on one.
- It also found that a deleted version without a file on any read node got no tombstone, so its files on late nodes stayed for ever.
- Without a backup, new node IDs started at 1,001, which a late node of a large fleet may have, and enough blank nodes could complete a rebuild. No ID is assigned until the rosters have been read.
- Choosing the latest copy of each fragment greedily, with one fallback, can leave a fragment without a node although 12 distinct ones exist. It is a bipartite matching.

## What remains

- A video whose 12 homes all joined in the second before the loss, and are all late, is in no roster.
- A gateway that is paused between its commit and its markers for a whole rebuild acknowledged a write that the pass had missed, until [late-markers](late-markers.md).
- Markers are synced every 5 s, as before.
