# S3 endpoint

**Problem.** Every encoder writes to S3, so a site needed a bucket and imports. A two-hour ladder is 10,800 objects. Each must be durable and visible at once, although it is needed only until the commit.

## Where staged objects live

| Option | For | Against |
| --- | --- | --- |
| The gateway's spool | No new code | Lost with the gateway, and invisible to the others |
| One video for each object | No index | 12 files, 3 transactions and 12 markers for each object |
| An append log on the storage nodes | Fewest disk operations | Needs its own repair, drain, scrub and rebuild |
| Batches as hidden videos, with an index in the catalog | Simple listings | A rebuild loses the index, and two commits must agree |
| Batches as separate IDs with their own index | Concurrent commits | Only clocks order them, and each read scans all shards |
| **Batches as the versions of one internal ID** | The catalog orders them, one read proves a cache current, and repair and rebuilds apply unchanged | One batch at a time for each prefix and gateway |

A batch, or pack, starts with a list of operations, and the objects are the result of applying them in order. A checkpoint is one more operation, after which unreferenced packs are purged. Buckets are the objects of one more log. The catalog has no new key.

A rebuild gives retained versions 7 days, which would have expired staged objects. The controller therefore skips these IDs.

## The commit

The objects are read back into a tar archive and uploaded as a package, because the layout by rendition is what makes hard disks fast. Their list must switch to the new version atomically:

- Written after the video's commit, it would be lost in a crash between the two.
- Keyed by the archive's SHA-256, it could apply before its own commit, and a compaction would then drop the list of a commit in progress. Found on paper.
- **It is logged before the commit, keyed by the version,** and applies while that is current. Each commit is conditional on the version that it has read, so an earlier list can never apply later.

`--entry`, a commit once the playlists resolve, was not built: it publishes before unreferenced files have arrived.

## The library

| | Signatures | Cost |
| --- | --- | --- |
| gofakes3 | None, also not of chunks. It takes `PUT ?retention` for an object. | Already a dependency |
| **versitygw** | All | 45 modules, among them Azure, Kafka and LDAP clients; about 20 MB and 12 ms at each start; a second HTTP server |

versitygw's strings alias reused buffers, and it sets no timeouts. Both are handled in `s3api`.

## ffmpeg does not wait

It opens a connection for each PUT, closes it without reading the response, and rewrites the playlist after each segment. Ordering by the start of the handler seemed enough, but the first real run kept a playlist without `ENDLIST`. Ordering by `accept` gave 6 correct runs of 6.
With `-http_persistent` it closes with unread responses, so its kernel resets the connection and the last files never arrive. No server that is slower than ffmpeg can prevent that; the commit refuses the result.
