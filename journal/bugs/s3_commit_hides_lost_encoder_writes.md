# A commit hid an encoder's failed writes

**Found by** the black-box check of the S3 endpoint.

**Symptom.** ffmpeg encoded a committed video again during an outage of 65 s. One PUT failed, and the commit published both encodings mixed.

**Cause.** The failure was only logged, and the commit took the missing key from the earlier version.

**Fix.** The loss is stored in the prefix's log, and the commit gets 409 until the key is written, deleted or discarded ([s3-encoder-writes](../s3-encoder-writes.md)). An outage of metadata for 70 s, with the commit on another gateway, gave that 409 too.

**Test.** `TestEncoders/LostWrite`, `/WritesThatNeverArrive` and `/KilledGateway`. `/SeenFailure` checks that other failures block nothing.

**Cost.** See that page. A failed write with a token is answered 0.1 s later.

**Open.** If the only gateway that has seen an encoding is down, the commit returns the earlier version, unmixed (`TestEncoders/KilledGateway/BeforeItsRestart`). A record in the catalog would narrow that, but cannot be written in an outage of metadata, or for a request that a proxy drops.

## Gaps that an uncommitted encoding fills

**Fix.** A staged object from ffmpeg keeps the arrival time of the other content that it has overwritten. ffmpeg writes each segment once and in order. So a file is of an earlier encoding if it arrived
before an overwritten segment of its rendition, or before all the replacements although it follows one. The commit then gets 409 and names it.

**Test.** `TestEncoders/WritesThatNeverArrive/OverAnUncommittedEncoding` drops each file in turn, and failed without the fix. It replaces a test whose two encodings had equal bytes, so that its video was correct.
Three encodings by ffmpeg 5.1 of different lengths over one prefix still committed, as HLS with MPEG-TS or fragmented MP4, with `-http_persistent`, and as DASH.

**Cost.** One more field in such an object. Segments that a balancer reorders can cause a needless 409.

**Why the rest has no fix.** If no write of a rendition arrives, the cluster has received exactly the requests of a client that did not encode that rendition again. A repeated commit must succeed, and so must a ladder with one new rendition.
A commit without changes could fail while a gateway is down. That was not built: a client repeats `_COMMIT` above all when its gateway has died, and would get 503 for a complete commit until that returns. It would not cover a proxy either.

## Writes that overtake each other

**Found by** `OverAnUncommittedEncoding`, which failed once in CI: the commit succeeded although the second encoding lacked its first segment.

**Wrong guess.** The gateway had stamped the arrivals out of order, so `456c904e` made the test wait for each response. But the listener already orders requests by their connections, and a log of a failure showed every time in order.

**Causes.** 12 clients sent two encodings each without waiting, the second with a gap. 1 of 144 commits succeeded, and 35 of 144 if the gateway was paused for 1.2 s while it read the requests.

| Cause | Fix | Test |
| --- | --- | --- |
| A PUT that a later one of its key overtakes is never stored, so the later one did not know that it had overwritten other content. This was the failure without a pause. | The skipped write logs its ETag and time of arrival. | `TestEncoders/WritesThatNeverArrive/OverSegmentsInProgress` |
| A connection lost its position after 1 s, also if its request had arrived and the gateway was paused, or if it was itself waiting for an idle connection. | The second counts only polls that find the connection waiting for input. Any other delay is limited to 10 s. | `TestWriteWaitsForTheFirstRequestOfEveryEarlierConnection` |
| By reading: each arrival was converted to the cluster's time on its own, and that clock is adjusted every 10 s. | Arrivals are converted in order, and their times increase. | `TestClusterTimesKeepTheOrderOfArrivals` |

The first two tests failed without their fixes. With all three, none of the 288 commits succeeded, and `OverAnUncommittedEncoding` again sends without waiting.

**Rejected.** Taking every overtaken write for other content would refuse an encoding in which ffmpeg has retried a segment. Making the later PUT wait would hold it for the 60 s of a stalled body.

**Cost.** One more operation in the log for an overtaken segment, which v0.8.0 ignores.
