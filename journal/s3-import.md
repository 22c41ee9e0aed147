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
