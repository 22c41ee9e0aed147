# Import from S3

## Problem

A library in S3 had to be copied to a disk and uploaded from there, and a directory upload lists all its files in memory first.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Transfer | Stream from S3 into the upload. A checksum mismatch is known only at the end, and each 503 from a busy cluster would repeat the paid download. | Stage each title on disk, verify it, and reuse the code of `upload`. A package then has the same SHA-256 either way. |
| Resuming | Skip if the size is equal and the video is newer. Two keys with one ID and size would be reported as stored. Comparing content needs the whole download again. | A local receipt that ties the objects' ETags to the stored SHA-256. Without one, content is compared. |
| Finding packages | One recursive listing. Segments can sort before their playlist, so it would have to be buffered. | List each directory twice, first for a playlist. That pass stops at 100,000 entries, the limit of a package. |
| Shards | Ranges of keys need a first pass to be balanced. | A hash of the ID, which also keeps colliding keys on one machine. Every shard lists every directory. |
| Credentials | Probing for an instance role delays every run outside a cloud. | `--instance-role`. It has not been run against a cloud. |

minio-go ends a cancelled listing without an error, which would have stored a package without its last files. The wrapper checks the context.

## Check against SeaweedFS 4.18

The bucket had a 160 MB MP4 and a single-file rendition (both multipart uploads), a package of 1,201 files whose playlist is on the second page,
and a key with Cyrillic letters, `+`, `%` and `&`. After `SIGKILL`, the next run stored the two large titles in 1.9 s with a peak of 44 MB of
memory, and the one after it skipped them. These are single runs on a shared machine. A title that was in transfer at the kill starts again,
and its partial upload stays in the gateway's spool until it expires.

# A bucket that was not laid out for vodstore

## Problem

Inputs of the kinds in public bug reports of S3 tools gave wrong results with exit status 0. Three episodes' playlists under one prefix became one video, keys were missing
from the report, and gzip-encoded subtitles were served as text. A second run revived deleted videos. `--replace` compared clocks: it refused a changed multipart
object, whose `LastModified` is its start, and let a new `show-1.mp4` overwrite the video of `show/1.mp4`.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is a title? | A directory with a playlist. Grouping playlists that share any file also fails, because episodes share intros, init segments and keys. | Follow the references from each playlist that no other references. Two entries are one title if a whole track has the same segments, or if their names match. `upload` uses the same code. |
| An unreadable or invalid playlist | Continue without it. Its segments then look like videos. | An unreadable one fails its directory. Below an invalid one, no unreferenced file is a video. |
| Where is a video's source recorded? | In its catalog record. That survives the loss of the work directory, but changes 40 million records, backups and recovery for one client, and tells nothing once the video is deleted. | Receipts by cluster, ID and source. A receipt without a video means a deletion. |
| Sharing receipts | One database for each source and shard, which another shard count does not find. One file for each receipt would take 160 GB. | 64 bbolt files, each locked for one operation. The cluster's ID keeps a trial cluster's receipts from making the real import skip everything. |
| `--replace` without a receipt | Compare times, or refuse. | Refuse without `--reimport`. With it, defer it to the end, when every other key with that ID has been seen. It costs a second download. |
| Staging | Keys as local paths, which fails for `a` beside `a/b`, for `..` and for long names. | Numbered files, with the names only in the tar headers. |
| Retries | The library's, which end within about 5 s and do not cover a response's body. | One policy for each page and object. |

## Limits

A directory with playlists goes to one shard as a whole, so that the other shards need not list its segments. `show/ep1.m3u8` and `show-ep1.mp4` can therefore be in different shards.
With separate work directories, `--reimport` and `--replace`, the later one then replaces the other's video, which is retained like any replaced version.

## Deleted videos without a receipt

A deleted video returned if the import had been killed between its commit and its receipt, or if the work directory was lost. The second is the normal case for a scheduled import in a container.

| Option | Outcome |
| --- | --- |
| Write an intent before the upload | It costs a second `fsync`, and an intent without a video still means either "never committed" or "deleted". |
| Fail the title, because its history is unknown | Every later run would fail too, and the only remedy on offer would be `--reimport`. |
| **Ask the cluster, which remembers deleted IDs for 90 days** | Chosen. The lookup's 404 says so, which needs no further request. The import then writes a receipt, which does not expire. |

The cluster knows the ID, not the source. So a new key that reuses a deleted ID is omitted too, and so is a real import after a trial whose videos were deleted. That is the better error: it is reported with its remedy and
loses nothing, while a takedown that is undone is public at once. The client's own retries of one upload do not look again, so a delete within seconds of a commit whose response was lost can still be undone, as with any `PUT`.

## Timing

`vodstore import` read from MinIO into `vodstore up --storage-nodes 13`, all on one machine of 32 cores with a load of 15 to 35. The command lines of a4af35a and of this design alternated, three runs each.

| Bucket | a4af35a | This design | Repeated run |
| --- | --- | --- | --- |
| 1,000 files of 289 kB | 8.9-9.9 s | 7.2-9.5 s | 0.7-0.9 s |
| 200 packages of 5 playlists and 300 kB | 2.5-2.8 s | 2.2-2.7 s | 0.4 s |
| 4 files of 146 MB | 1.5-1.9 s | 1.6-2.0 s | 0.1 s |

Reading the playlists and locking the receipts cost less than the noise. Peak memory rose by up to 10 MB, to 63 MB. A dry run of 30,000 keys took 23 s, and 3.8 s with `--parallel 64`, in one run each.
