# An encoder's writes and the commit

**Problem.** ffmpeg reads no response. A commit over an earlier version fills every gap from that version, so a write that had failed, or was still in progress, gave a video of two encodings.

**Decision.** A commit publishes exactly what was written before it, or fails and names a key. No single record suffices, because the outage that fails a write also fails the record of it:

| The write is | What covers it |
| --- | --- |
| In the kernel's queue, unparsed or pipelined | The commit passes an empty connection through the S3 port, and waits for the connections before it. |
| In progress on another gateway | The commit calls every gateway, which answers once its writes of the prefix are logged. |
| Failed | The gateway logs the loss, each second until that succeeds, and before it answers a commit. |
| In a gateway that is killed | A file in the spool names each such write. The next process logs those as lost. |
| Dropped by a proxy, or in a gateway that is down | ffmpeg writes all files of a rendition, so one with new files from it beside committed ones is refused. So is its new multivariant playlist over a committed rendition. |

A failure counts as unseen if `User-Agent` starts with `Lavf/`, which a proxy preserves, or if the client has closed the connection. Signed requests and invalid tokens never count. A loss has the time of its arrival, so a retry that another gateway has stored first supersedes it, and an earlier playlist that ffmpeg's later one should have replaced does not.

A commit skips a gateway that misses a heartbeat of 2 s. Waiting for it would stop all commits while one gateway is down.

## What remains

- If no write of an encoding reaches a gateway that is up, the commit finds no change and returns the earlier version. This was seen with a killed gateway before its restart, and with nginx's defaults, which drop the request of a client that has closed.
- Arrival times reveal [the gaps that an uncommitted encoding fills](bugs/s3_commit_hides_lost_encoder_writes.md). By reading, the last row misses a rendition that is lost whole together with the multivariant playlist.
- No commit follows a single file, so it [waits longer, and `bucket staged` lists its loss](bugs/s3_single_file_put_fails_in_outage.md).
- The last row refuses a segment that ffmpeg has replaced on purpose, and a rendition of which an earlier commit took the first segments. Another client must write those.

## Cost

- ffmpeg's remux of 3,607 files and its commit, on 3 shared cores, in two alternating sets of three runs: v0.8.0 took 3.9 to 4.0 s and 2.8 to 2.9 s, this code 4.0 to 4.1 s and 3.0 to 3.4 s. Each write of ffmpeg creates and removes one small file.
- A commit makes one call to each gateway. It waits up to 1 s for a connection without a request, 2.3 s for a paused gateway, and up to 60 s while any gateway's S3 port is at its limit, after which it gets 503.
- The log has one more operation and two more fields. A gateway of v0.8.0 ignores them, and its commits check nothing.
