# Export to S3

**Problem.** A library could leave only by one `download` at a time, which lost its public files, hides and entry.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Plain files, but identical bytes after a restore? | Each member of an archive is an object, and one more has the bytes between them. | Rebuilding a canonical tar changes the SHA-256 of every archive that GNU tar wrote, so nothing could be verified. Storing the tar too doubles the size. |
| Apply each change, or the state? | An entry only names an ID, whose present state is copied. | Replaying operations needs order, and fails after a rebuild. |
| Name of a directory | The content's hash | A version changes in a restore, after which everything would be copied again. |
| A withdrawal or hide during a restore | The upload has a period in the year 2261, which the last request replaces. That also marks an interrupted restore. | Settings after the upload would play a withdrawn video in between, and a repeated restore would undo later changes. |
| The entry of a package | The restore tries the served playlists until one serves the same set. | No release has stored the entry's path. |
| Original keys of an import | Not kept | Uploads have none, and a record and its files could not be replaced atomically. |

A comparison reads the change log after each 128 videos. Otherwise a first copy of weeks would outlast its cursor, and start again for ever.

**Measured** once against MinIO on one busy machine (load average 65), with 600 videos of 20 kB, one of 629 MB and seven real ones: export 18 s, a second run 0.1 s, verification 1.6 s, restore 10 s, all identical.
ffmpeg played the MP4, Matroska, MPEG-TS, HLS and DASH videos of another export from the bucket. A small video takes two reads of the cluster and five requests to S3, two of them for the expiry that protects against orphans.
