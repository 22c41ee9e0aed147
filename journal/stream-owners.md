# One gateway for each stream

**Problem.** Behind a balancer that picks any of 100 gateways, each request of a cold video reached a gateway that had never seen it. That gateway looked up the record, read the manifest,
asked 12 nodes for the window, and took a player without CMCD for one that had just seeked. A played segment cost 96 internal calls and 2.8 catalog lookups, against 24 and 0.023 with sticky viewers.

## Who owns a stream

| Option | Outcome |
| --- | --- |
| State in the token | Playlist URLs are fixed, so they cannot carry windows or deadlines. Not built. |
| A hash of the video ID | A prototype cut 70 calls to 27 on 12 gateways. But a sticky balancer would cause a second hop, a hashing one would have to use our hash, and a hot video needs several owners, on whose number all gateways must agree. |
| The gateway that started the stream | Chosen. Any balancer that is consistent in any way causes no hop, and a hot video has as many owners as its starts reach. |

The owner is 20 bits of the stream ID, so the token's format is unchanged, and v0.5.0 and edges accept it. A stream of v0.5.0 names no known gateway, and is treated like one whose owner is down.

`hard-disk-library.yaml --policy full,no-replicas --viewers-per-disk 70`, for each played segment. The first column is an instrumented a4af35a on an earlier form of the scenario.

| | Before, any of 100 | Any of 100 | Any of 12 | 2 sticky |
| --- | --- | --- | --- | --- |
| Calls to storage nodes and between gateways | 96 | 23.4 + 2.8 | 24.1 + 2.6 | 23.6 |
| Catalog lookups | 2.8 | 0.023 | 0.023 | |
| Entries in demand reports | 61 | 5.6 | 5.3 | |

At 81 viewers for each disk, a played segment took 48.5 ms of disk time on any of 100 gateways, and 48.4 on 2 sticky ones. With read replicas it took 8.4 + 2.6 calls. Each figure is one run.

The table's run with 100 gateways shared 8 cores, and its generator's scheduling lag p99 was 25 ms, so its counts are valid and its latencies are not. Starts and seeks account for
2,066 of its 2,215 urgent reads. If all the others were of the 37,000 requests without CMCD, 0.4% of those were wrongly urgent.

Storage nodes used to keep each manifest for 30 s, in up to a sixth of their memory, because every gateway read it. That was removed without a trial. It could now save only a read by a second start of one
video within 30 s. By calculation, that is at most 14% of the manifest reads, for 40 million videos with Zipf 0.8 and 2,000 starts a second.

## Failures

The receiving gateway buffers the whole response before it sends a byte, and answers by itself after any failure or error status. One rule thus covers a dead owner, an older release, a signing key that
has not arrived yet, and a truncated body. Heartbeats go only to an owner that has been silent for 400 ms while a request waits: 0.06 for each played segment in the run above, where the
cooperative cache sent 9,900 a second. Six things were wrong or missing at first:

- **A timeout of 7 s** was meant for an owner that answers heartbeats but cannot reach the storage nodes. On overloaded disks it fired 10,363 times in 75 s, multiplied manifest reads by 5, and deepened
  the overload. [The cooperative cache](cooperative-cache.md) had made the same mistake. The owner now declines if it suspects more than 4 of the video's nodes, and is otherwise waited for.
- **A deadline for the body** failed on saturated links: 5,621 of 32,058 transfers were abandoned, and each was read again after a new handshake. A transfer now ends only after 3 s without progress.
  After a slow one, the sender serves that owner's streams itself for 10 s, which halves their traffic. Only a unit test has checked this.
- **An owner without metadata** would have served a deleted video through healthy gateways. It declines once its takedown poll is 5 s old, unless the sender has no metadata either.
  Until it has noticed, its lookups would wait for 10 s, so for a forwarded request it declines after 1 s.
  With one threshold for both, an outage of all metadata had a gap of up to 1 s, in which the owner declined and the sender could not serve. The owner's is now 7 s.
- **Sticky viewers that fail over stay where they are,** so after a rolling restart every stream would have been forwarded, on gateways sized for no hop. The owner hands a stream over after 16 consecutive requests from one sender.
- **A proxy's authorization** opens the version just as a segment does, so it is forwarded too.
- **A file that holds a whole rendition** cannot be buffered. The owner declines a range of several segments.

## What a forwarded byte costs

`go run ./test/peers gateway` sends 1.56 GB/s of 2.5 MB segments. One gateway needs 1.9 to 2.2 cores for that, and two that forward everything need 4.5 to 5.7 (six runs), so the hop adds 1.7 to 2.2 CPU s/GB.

The second hop is one more encryption and decryption (0.38 s/GB each in a profile) and one more pass through the kernel in each direction (about 0.5 and 0.3), so about 1.5 s/GB is the floor for this design.
Each byte also enters and leaves a gateway twice. The ways to pay less avoid the hop:

- A gateway serves a segment that its own cache has had 4 requests for, so crowds are not forwarded.
- nginx hashes the video ID and two characters that it chooses at the start and finds again in the token. They are constant, unless a dry-run `limit_req` finds the video hot.
  A cookie would not pass a CDN, and the client address is the CDN's.
- Built later, as [delegated reads](delegated-reads.md): the owner could answer with the window's nodes, offsets and checksum, and let the sender read the bytes. That would remove the hop for the reads within a window. The sender would need
  enough of the manifest for hedges and replicas, and a second call to return what it learned.
- Not built: relaying through a small buffer saves one pass through main memory, but a slow viewer would hold a connection to the owner, and a failure would truncate the response.

## nginx and a paused gateway

A paused process still accepts connections, so nginx waited for its read timeout of 80 s. A short timeout alone cannot tell a pause from a busy disk. Each request is now preceded by a quick one to the same gateway,
the authorization or `/readyz`, whose timeout takes that gateway out of use for 10 s. With one of three gateways paused, 120 sequential requests took 3.9 s in all.
nginx rejects `backup` after `hash`, but accepts it before, and uses the backups when all other servers have failed.

## Restarts

An owner is a hash of its name, so a restarted gateway gets its streams back. `restart-gateways.yaml`, which kills all 8 gateways at half load, had no stall. `hard-disk.yaml` ran once on bb72b97, with 8 gateways and
120 viewers for each disk (scheduling lag p99 24 ms):

- Restarting them in turn stalled nobody and refused nothing, with a p99 start of 0.53 s.
- Killing all for 1 s made them read 5,700 manifests from disks that were 88% busy. The slowest request took 10.8 s, so a buffer of 20 s suffices. 14 viewers stalled, whose buffers were not recorded.

## The rules after v0.7.0

A minute later the player requests segment 20, and reaches gateway B. The token tells B that A started the stream, which makes A its **owner**. Only the owner needs the record and
the manifest, and it sees the stream's requests in order. So B forwards the request to A. A sets the deadline, and tells B where the segment's copies and the stream's window are.
B reads and verifies the bytes itself, and A answers only with the headers. Playlists, small ranges and the audio of a remuxed file pass through A, as does a segment whose audio was requested well before its video, or that B cannot read.

A sticky or hashing balancer sends the request to A in the first place. A request is never forwarded twice, and every gateway can answer every URL:

| Situation | Who answers |
| --- | --- |
| The segment is popular in B's own cache | B |
| A is dead or paused, which B notices within about 1 s | B. Until A returns, all gateways send the stream's later requests to one successor, chosen by hashing. |
| A is overloaded and B is not, or A is cut off from metadata or from the video's storage nodes | B, because A declines |
| B gets no connection to A within about 0.5 s | B |
| A has not answered a proxy's authorization within 0.7 s, and B reaches metadata | B |
| A fails during its response, or would answer with an error | B |
| A transfer from A was slow within the last 10 s | B |
| The stream's last 16 requests all came through B | B, from now on |
