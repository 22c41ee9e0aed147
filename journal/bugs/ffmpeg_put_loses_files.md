# ffmpeg's last files were lost on a persistent connection

**Found by** the first runs with ffmpeg, and again by the black-box check of the S3 endpoint.

**Symptom.** With `-http_persistent 1`, ffmpeg exited with 0 and about 91 of 101 files were stored.

**Cause.** ffmpeg pipelines its requests and closes with unread responses, so its kernel resets the connection and drops what it has not sent.

**Fix.** Once ffmpeg has sent a request before the last response, its connection gets no further responses, and so closes normally. A proxy waits for each response and still gets them. A commit waits for the pipelined requests ([s3-encoder-writes](../s3-encoder-writes.md)).

**Test.** `TestEncoders/PersistentConnection`. HLS and DASH, segments of 4 MB and three paced inputs were complete too.

**Cost.** Pipelined files are stored one at a time. A commit waits until such a connection has closed or been idle for 1 s.

**Open.** Through a proxy or several gateways, files can still be dropped and an earlier playlist can win. The commit then fails, unless all files were dropped. `TestEncoders/ReorderedPlaylists` is the expected failure.

**What failed.** An earlier note held that no server slower than ffmpeg could prevent this. With `-hls_flags single_file`, ffmpeg 5.1 sends an empty PUT, and the data in a POST without its options; the commit refuses the empty file.

## Why the rest has no fix in the gateway

A request that a proxy drops has never reached the cluster. For the order of playlists, these rules were worked through, and none was built:

| Rule | Counterexample |
| --- | --- |
| The later arrival wins, by the cluster's time | The balancer has reordered the arrivals themselves. |
| A playlist without `EXT-X-ENDLIST` replaces none with it | The same two requests are the end of one encoding and the start of the next. Ignoring the second would break the read of an acknowledged object, and let a commit publish the first playlist over segments that are being overwritten. |

The commit fails in both cases, so no wrong video is published.
