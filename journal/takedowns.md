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
