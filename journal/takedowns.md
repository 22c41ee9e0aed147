# Takedowns and playback paths of deleted videos

## Problem

On 7cb0049 a gateway learned of a delete only when it refreshed a placement, every 5 minutes. Until then its cache served
every segment, and `/play-authorization` checked only the signature. A playback path named only the ID, so it played
whatever video took that ID later.

## Telling gateways

The requirement is 10 s, without a controller and without a lookup for each segment.

| Option | Why not |
| --- | --- |
| The deleting gateway calls the others | A gateway that is cut off misses the call for good. |
| Refresh every open version each 5 s | 350,000 viewers of mostly different videos make 70,000 lookups a second: about one for each segment. |
| One counter for each shard; refresh all open versions when it changes | The same cost as soon as a library deletes a video every few seconds. |
| An etcd watch | The catalog client hedges reads across members and has no watches. A watch on a paused member is silent, so it needs its own liveness check. |
| One key for each removal, read with a minimum revision | etcd filters after it has read the range, so each poll reads all keys. They also need a collector. |
| A ring indexed by a counter | Concurrent deletes conflict on the counter. |
| **64 keys that removals overwrite without a condition** | Chosen. |

Each gateway reads the 64 keys of each shard once a second. For a key that has changed it reads the value at the
preceding revision, until it reaches the revision of its last poll. That takes one transaction for up to 64 removals. If etcd
has compacted that history, or a restore has reset it, the gateway looks up all its open versions, 40 in a transaction.

## Ending a playback path

A path must follow overwrites and end with a delete.

- The create revision of the record's key has exactly that meaning and costs nothing, but a restore changes it, which
  would end every path in circulation.
- A random value in the record needs a new record format, which the previous release cannot read.
- Chosen: the path carries the creation time of the version that it was issued for, in a field that was 0, and a delete
  leaves its time under `deleted/<id>`. The start reads both keys in one transaction.

The comparison uses two gateways' clocks. A path for the current version is always valid, so skew matters only if an ID is
deleted, uploaded within the skew and overwritten; the older path is then refused, which is the safe direction. The key
is never removed, because path lifetimes are a gateway's setting. It is smaller than the record that it replaces.

## Deleting a video with many retained versions

v0.5.0 retired each retained version, with 12 marker calls, before the current one, so that a failed delete was seen to have failed. With 5,000 versions the video kept playing for 14 to 60 s.
Now the current version goes first, then 16 retained ones in each transaction, and the markers last. In one run at `42609ad` (12 local nodes, 5,000 versions), starts got 404 after 45 ms,
the last record was gone after 0.6 s, and the 204 came after 2.7 s.

That order had a fault of its own: if the gateway died midway, the video looked deleted, so nobody repeated the request, and the retained versions played for a day. The first
transaction now also writes `deleting/<id>`, and the controller finishes the delete. Finding such videos in the expiry scan would need no key, but a read for each replaced video in every pass.

## Authorization needs positive evidence

nginx served two deleted segments 11 s after the delete ([the run](checking-read-replicas.md)). `/play-authorization` allowed a request whenever its lookup failed, so that cache hits
would not depend on metadata. Reading the code for that kind of fault found five:

| Fault | Fix |
| --- | --- |
| A gateway that restarted after the delete and then lost metadata answered 204, also as the owner behind a healthy gateway | It allows only a version that it has open, and otherwise answers 503 or declines |
| A gateway that knew of the delete and then lost metadata relayed segments from an owner that had missed it | It checks its own removals before it forwards |
| A paused owner, a lookup and an open took 1 s each. After 1.5 s nginx took the gateway for down, and accepted the token alone | One deadline of 1.25 s, of which an owner gets half |
| A hidden file named like a segment was allowed if the manifest was late, and an owner answered from old patterns | The first fix, and an owner leaves such files to the sender, as it does for their bytes |
| A version that was still opening during a gap in the log missed its removal for 5 minutes. Every start of a gateway has two gaps | A version that was looked up before the gap ended is looked up again by the next poll |

| Option | Outcome |
| --- | --- |
| Only decline forwarded requests | It leaves the restarted gateway's own answer wrong. |
| Store the removals in the spool directory | It misses the deletes while the gateway was down. |
| Allow streams that began after the gateway's log did | It orders by wall clocks, and needs every removal for a stream's lifetime. |
| **Allow exactly what a segment request would serve** | Chosen. The separate lookup and its cache are gone. That lookup had also delayed every hit by 1 s during an outage, even of an open version. |

The cost is a 503 for a hit if neither the gateway nor the owner has the version open and the open is late. nginx used to retry a 503 on the next gateway, which marks the first as failed for 10 s. On busy disks that would have
removed all gateways from the hash and doubled their traffic, so it now sends such a request past its cache. `TestTakedownOutlastsAMetadataOutage` fails before the change.

The independent check of that change found two more of the kind:

- **A hidden file returned whenever metadata took over 1 s,** because a gateway then used the last patterns that it had read, however old. They are no longer kept. No stream needs an unreferenced file, and a limit on
  their age would have served the file for that long after hiding it.
- **nginx accepted the token alone after two silent gateways,** although a third would have refused it. Trying all gateways of the main upstream would never end quickly, since its backups are never marked as failed. Falling back
  only after refused connections would lose the usual outage, in which packets are dropped. A second upstream without backups now has to be exhausted first.

## The rules after v0.7.0

Each gateway reads the catalog's removals every second. While a shard is unreachable or being rebuilt, it asks storage nodes for their recent markers instead: every 2 s, and only those needed for the videos that it has served in the last minute.
Each video ID has a **range**: the next 52 registered nodes on the ring of witnesses, including draining and drained ones. A delete is acknowledged once 5 nodes hold its marker, and at most 27 of the range lack it.
The gateway needs answers from all but 4 nodes of the cluster, or from 36 of the range. A drained node is not among the 36, and once stopped it is unreachable like any other until `node remove`. A node that has restarted counts once it has read its marker logs, or after about 10 s if a log is missing or damaged.
After 24 hours without metadata it trusts no quorum. A node that was removed or declared lost without learning of its drain stays in the ranges for 25 hours, as one that lacks the marker.
A running stream gets 404 if a node reports its version's removal, and 503 after 8 s without either source. If the quorum needs a node with such a log, the 503 lasts until the catalog is back.
Without metadata, a video in the trash can get 503 instead of 404, because only a lookup rules out an undelete.

Open responses are checked too. The gateway breaks the connection, or resets the HTTP/2 stream, once the version is removed, the file is hidden, or the signing key or API token is retired.
A response with a public file also ends after 8 s in which its gateway can read neither the catalog nor a proven copy of it.
A delete ends a download of the source only once it is 8 s old.
No gateway can end a response from a cache. The nginx example therefore repeats its check every 2 s while one is open, and caches none of 20 MB or more.
It ends the response after a refusal or two failed checks.
It checks a segment with `/play-authorization/open`, which differs from `/play-authorization` only by accepting an expired token.
It checks a file link with `HEAD` and the response's entity tag in `Vodstore-Open-Response`. A gateway answers 204 unless a takedown applies to that version, even after an overwrite or the link's expiry.
