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
- **It is logged before the commit, keyed by the version,** and applies while that is current ([and in the trash](s3-keys-and-videos.md)). Each commit is conditional on the version that it has read, so an earlier list can never apply later.

`--entry`, a commit once the playlists resolve, was not built: it publishes before unreferenced files have arrived.

## The library

| | Signatures | Cost |
| --- | --- | --- |
| gofakes3 | None, also not of chunks. It takes `PUT ?retention` for an object. | Already a dependency |
| **versitygw** | All | 45 modules, among them Azure, Kafka and LDAP clients; about 20 MB and 12 ms at each start; a second HTTP server |

versitygw's strings alias reused buffers, and it sets no timeouts. Both are handled in `s3api`.

## ffmpeg does not wait

It opens a connection for each PUT, closes it without reading the response, and rewrites the playlist after each segment. Ordering by the start of the handler seemed enough, but the first real run kept a playlist without `ENDLIST`. Ordering by `accept` gave 6 correct runs of 6.
With `-http_persistent` it closes with unread responses, so its kernel resets the connection and drops the last files, unless it gets [no responses](bugs/ffmpeg_put_loses_files.md).

## A delete during the first commit

An independent test deleted all objects while the first commit ran. The deletes found no video, and the commit's condition covered only the video, so it published them. Now the later of the two log entries finds the other: a commit checks for its entry after it has logged its list, and a delete aborts the upload of a logged list.

## Speed

`go run ./test/peers ladder`: 10 connections, 12 servers on 6 cores, one ext4 loop device, three alternating runs. Other work shared the disk below it.

| | vodstore: write + commit, s | MinIO, s | Disk operations of the write, share of MinIO's | CPU s, vodstore / MinIO |
| --- | --- | --- | --- | --- |
| 10,807 files, 2.8 GB | 55+7, 49+8, 57+8 | 49, 48, 48 | 0.29, 0.29, 0.32 | 144-166 / 217-227 |
| 2,707 files, 2.8 GB | 17+9, 27+8, 23+17 | 17, 18, 18 | 0.22, 0.23, 0.23 | 70-88 / 79-83 |

**Both targets are missed for 10,807 files:** it takes 1.2 to 1.35 times MinIO's time, and over a quarter of its operations. With 10 clients a pack has at most 10 objects, and is a chain of five synchronous steps: intent, fragments, commit, markers, publication. A second pack in flight would shorten the time and raise the operations. The commit stores every byte again, which MinIO never does.

At first a pack took whatever had queued, so the clients alternated in two groups: 373,000 operations. Waiting for the last pack's clients, for no longer than that pack took, gave 138,000 (one run each, on loaded cores).

Beside 385 viewers at 90% of the capacity (`outage-site.yaml` with one gateway), 10 writers staged 6 to 7 objects a second. On two seeds no viewer stalled and no start was refused, as without them.

## Conformance

`ceph/s3-tests` (5b39871) has 760 tests in `test_s3.py`. 168 use only these calls, with one account and without ACLs, tags, versions or encryption, and are not marked as failing on AWS. 155 of them pass:

| Failures | Reason |
| --- | --- |
| 4 | Checksums are not stored with an object. |
| 3 | Conditional writes are not implemented. |
| 2 | A presigned PUT with a negative lifetime gets 400, and a key with control characters 404. |
| 2 | An empty continuation token and `x-amz-delete-marker: false` are omitted. |
| 1 | Non-ASCII metadata is stored as sent. |
| 1 | A signed PUT needs `Content-Length`. |

The last five were counted by running 315 tests, selected by marks and names, on v0.8.0 and after [its fixes](bugs/s3_conformance_failures.md): 193 and 198 passed, and none was lost.
