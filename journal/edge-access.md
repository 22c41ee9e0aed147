# Access through a CDN

## Problem

A trial of 7cb0049 behind its own nginx example found that cached segments got 500 while the gateway was down, that nothing told a CDN of a
takedown, and that the token of a service that issued links could delete the library without a log line.

## Checking tokens at the edge

| Option | Result |
| --- | --- |
| nginx's built-in `secure_link` | It is MD5 with another layout. A second token format would have to wait for the last old gateway, and cost a second hash for each segment. |
| Cache the gateway's verdicts, and use stale ones | Needs no key, but an expired token stays valid for the whole outage, and a viewer who changes edges is refused. |
| **Document the existing HMAC, and verify it in njs** | Chosen. No token changes. A stream that 7cb0049 issued was served from the cache with the cluster stopped, and continued on new gateways. |

Open-source nginx cannot purge by prefix, so the example still asks a gateway first and uses its own check only if none answers. Caching the
verdicts for a few seconds was rejected: hidden files make a verdict specific to a resource, so most hits would write a cache file.

## nginx

One machine under other load, 4 MB segments. The first row is three alternating runs; the others are one run.

| Case | 7cb0049's file | Now | Change |
| --- | --- | --- | --- |
| Slowest of 8 concurrent misses | 519, 527, 526 ms | 74, 80, 68 ms | Waiters poll the cache lock every 500 ms, unless its timeout comes first |
| 4 MB range at offset 100 MB of a rendition | 382 ms, and over 120 MB fetched | 15 ms | The range is forwarded, and is part of the key |
| A segment that takes 9 s | 504 | 200 | The read timeout exceeds the gateway's own |

The `slice` module was rejected without a run: it would turn each segment into several requests, which the gateway would take for a viewer
who downloads too fast. The long timeout has a cost. A request that reaches a hung gateway now waits for the player's timeout, until three authorizations have timed
out and nginx avoids that gateway. Slow authorizations could then mark all gateways as failed, which is why each is also listed as a backup.

## Purge hook

The log of removals (takedowns.md) is etcd's revision history, which compaction truncates, so a cursor into it cannot promise delivery. A queue
in the spool directory is lost with its gateway. The notice is therefore a key that the removing transaction writes, ordered by due time. A gateway claims one by moving it to its
next retry time, which needs neither a leader nor a lease. The cost is one read of each shard every 2 s on each gateway, and only with `--purge-url`.

## Scopes

Words after a token in `api-tokens` would have been simpler, but a v0.4.0 gateway knows no scopes and must never accept such a token. Scoped tokens have their
own file, so an old gateway answers 401. A route that the table of scopes omits needs full access.

## MP4 links

A link serves the uploaded file, in the class of downloads, because admission cannot price a client that reads as fast as it can. It names the version, since a player
sends many range requests without `If-Range`. Matroska, transport streams and packages would need a muxer that knows every sample's size before the first byte. The manifest lacks those, so they have no MP4 link.
