# Rebuilding the catalog from the storage nodes

[complete-knowledge](complete-knowledge.md) has since replaced the rules for late nodes, quorums and clocks.

## Problem

On `7cb0049`, a restore lost every upload since its backup although all 12 files survived, and listed deleted videos again. A fragment file
names its video and version, but it is written before the commit. It cannot say whether the commit happened, which version came last, or
whether the video was deleted since. Its header also lacks the source's SHA-256.

## Where the evidence is stored

| Option | Disk operations for each upload, on each node | Outcome |
| --- | --- | --- |
| More fields in the fragment header | 0 | It precedes the commit and is immutable, so it proves no commit and records no rollback |
| A synced file for each version | 2 or more | Too costly on hard disks, and doubles the directory entries |
| Renaming the fragment file | 1 | v0.4.0 would not find the file, and a deletion leaves nothing to rename |
| **An append-only log on each disk** | One sync in 5 s for all uploads | Chosen. v0.4.0 ignores the file and refuses the call, so an upgrade needs no switch |

Only the last was built; the counts are from the designs, and the CPU cost of 12 more calls for each upload was not measured. The gateway waits for 8 of the 12 appends, at most 1 s, but not for the sync.
A marker is therefore lost only if the catalog is lost and all of its nodes also lose power within 5 s. The version is then ambiguous, not
gone. A failed marker does not fail the request, because the commit has already happened.

A node also writes a marker for each whole copy that it pulls, so markers follow moves. The garbage collector repeats deletion markers, which
covers expiry. A marker whose copy is gone is kept for 90 days, which bounds the age of a backup whose deletions can be replayed.

## Commit order

The first design ordered markers by etcd's revision. Revisions restart in a new catalog and change with the shard count, and a backup does not
keep them, so a marker could not be compared with a restored record. Creation time fails for rollbacks and under clock skew.

The record's `Generation` already only increases. A commit or rollback now raises it above that of the version it replaces, and to at least the
current time in nanoseconds. Within one catalog's history the order is exact whatever the clocks do; the clock matters only across a deletion or
a loss. It costs 8 bytes in each record and no new format.

## Rules of a rebuild

- A deletion marker is final, since a version is never reused.
- A record is created only if 8 fragments are on nodes whose logs were read. Those overlap the 8 that acknowledged a deletion.
- If a video's newest version is deleted or unreadable, its older versions stay ambiguous: they may have missed a deletion.
- A pass is idempotent and is repeated for each node that returns, because without a backup nobody knows how many nodes to wait for.
- An empty catalog detects the loss itself, when a node registers with an ID that it never assigned.

Video IDs are partitioned so that the controller holds about a million markers at a time. After a restore, only markers from a day before the
backup onward are read. A rebuild of 40 million videos without a backup was not measured.

## Moves after the backup

At first the rebuild left existing records to the audit, which copies each moved fragment again. A video with five moved fragments therefore answered 503 on
ready gateways, for 5 s in a fault test and for as long as the repair queue lasts in a large cluster. The pass now makes the latest stored copy of each fragment
its home. The record's generation in a pull's marker orders the copies, so a repaired copy also outranks a corrupt home that still exists.

The pass reads no block and retires nothing: a replaced home becomes unreferenced, and is retired once the new one has been verified. A copy with an intent or a
retirement never becomes a home. The retirement of an unreferenced copy raises the record's generation, so it conflicts with a concurrent pass, and homes
are recovered only while deletion is suspended. Recording the copies as extra copies was rejected, because repair would still have copied each of them.
The audit waits for the first pass. When both started together, repair copied the fragments anyway, and could take the node of a moved copy for another fragment.

## Nodes that were added again

A node that was removed and added again has a new ID under its old name, and the restored registry refused it. IDs only increase, so after a
loss of history the higher ID now replaces the registration.

## Wrong guesses

- Adoption seemed complete once the record existed. A version adopted with 11 fragments then waited for the periodic audit, up to 6 hours. The command now requests an audit.
- The first version told the operator to admit clients only after the rebuild. In the seconds before it, gateways answered 404 for acknowledged uploads, and
  `If-None-Match: *` displaced them. Gateways now refuse until the rebuild is complete.
- Records seemed to be all that mattered. A restore also revived the playback paths of deleted videos and republished hidden files. A deletion marker's commit
  order now restores the ID's deletion time, and changes of public files have markers too.
- Expiry looked unrelated. A retained version in the backup may have become current by a rollback, so expiry waits for the rebuild.

## The rules after v0.7.0

| Markers of | Are stored on | And repaired |
| --- | --- | --- |
| A version's record | Its 12 homes | With each move or repair of a fragment, on 5 homes before the former one's file is deleted |
| Overwrites, rollbacks, deletes, undeletes, purges, availability, public files and purge-hook events | Also the ID's 12 **witnesses**, which consistent hashing selects | From the catalog, when a node restarts or joins, and before a drain ends on all witnesses, or on further nodes for those that cannot store them |
| The idempotency keys of the last 7 days | The nodes of their write's marker | By a rebuild, and before a drain ends |
| The list of active and retired storage nodes, or **roster** | Every storage node | When the list changes or the node restarts |

A write is acknowledged when 8 nodes have synced its marker to disk, or 5 after one second. Further nodes replace those that do not answer, and a new node counts only once 5 earlier ones have it in their roster, because a rebuild could miss its writes otherwise. Health names the nodes that wait for that. With fewer than 5 nodes the request gets 503, and the write stays pending.
A write during which a rebuild began gets 503 too, and must be repeated. The files of a removed or expired version are deleted, and their nodes reported `drained`, only once 5 nodes have the removal's marker.

Each write has a number above that of the video's previous write, whatever the clocks say. A rebuild keeps the highest that it finds in the catalog or in any marker.
The first completed rebuild decides whether a write that got 503 has taken effect: it copies the scarce markers to 5 writable nodes, and makes later rebuilds ignore the logs that it has not read. Markers that a node stored under v0.6.0 or earlier count until it is retired.
