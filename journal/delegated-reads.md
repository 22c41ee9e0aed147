# The viewer's gateway reads the bytes

**Problem.** Behind a balancer without affinity, the [owner of a stream](stream-owners.md) read each segment and relayed it. Every byte entered and left a gateway twice, so the peak needed 264 gateways instead of 132.

## Options

| Option | Outcome |
| --- | --- |
| No owners: every gateway opens the version | Measured before owners existed: 96 calls and 2.8 lookups for each played segment, and no deadlines without CMCD. |
| The owner sends its manifest, and then only advises | It would delete the relay. But a 2-hour ladder has about 12,600 objects, which most requests would fetch and decode anew on one of 132 gateways. Not built. |
| The owner answers with an excerpt, and the sender does the rest | It would delete the relay too. But a remuxed file's video and audio share an object, so an audio request that comes first would make the disks read it twice. Not built. |
| The owner runs its handler as before, and has the sender read the object | **Chosen.** Deadlines, excess slots, demand, lateness and shedding stay in one place, unchanged. The relay stays for playlists and as the fallback. |

The hope was to delete code, and this adds about 550 lines. The relay has two uses left that nothing else covers: 6c644661 on either side of a request, and a sender that lacks healthy nodes or a current placement.

## How it works

The forwarded request carries an ID. Where the owner would read the object, it sends the sender an order with that ID, as a query on a multiplexed read connection. The order has the homes, a sample of the
extra copies, the replicas, the checksum, the lengths of up to 128 following blocks, the deadline and the stream's window. That is under 2.5 kB for any length of video. The sender reads through its own cache, with its own
reports and hedges, and answers with the window and the disk work. The owner then sends the headers without a body.

- The sender gives up as soon as the healthy copies do not suffice, because only the owner can look for a newer placement. The owner then reads and relays.
- The owner's cache is not consulted. Using it would relay exactly the popular objects, and the sender's cache is as likely to have them.
- After a video request, the sender returns the object's audio part, and the owner pins it. On a remuxed file, hls.js requested the video 0 to 35 ms before the audio, but Shaka the audio 0 to 20 ms before the video,
  and sometimes a segment ahead. So a forwarded audio request that is not urgent waits up to 100 ms for its video's read. **After that, the owner reads the object and relays both parts.** Ending that needs a checksum
  for each part in the manifest.

## Results

`go run ./test/peers gateway --viewers 1600 --audiences forwarded,half`, 500 MB/s over plain HTTP, the two versions alternately on 8 cores. A transfer is loopback traffic over delivered bytes.

| | 6c644661 | Now |
| --- | --- | --- |
| Transfers of each byte: forwarded; not forwarded | 2.98-2.99; 1.97-1.98 | 1.97-1.99; 1.97-1.99 |
| Cores of both gateways, forwarded | 1.23, 1.27, 1.28 | 0.85, 0.77, 0.85 |
| Cores of one gateway, not forwarded | 0.66, 0.63, 0.61 | 0.52, 0.69, 0.69 |

Forwarding thus adds 0.4 to 1.7 ms to a request, against 2.9 to 3.4. The profile is flat: four messages and their wake-ups, and CBOR with about a tenth.

One pair of simultaneous runs of `hard-disk-library.yaml`, cut to 12 disks, 8 gateways and 400 videos, without replicas and at 55 viewers for each disk:

| For each played segment | Relayed | Delegated |
| --- | --- | --- |
| Disk time; operations | 47.3 ms; 1.91 | 47.7 ms; 1.93 |
| Calls to storage nodes | 24.3 | 24.4 |
| Hedges | 0.0435 | 0.0427 |
| Entries in demand reports | 4.22 | 4.19 |
| Objects from gateway caches | 0.9% | 0.6% |

The lost hits are probably a stream's repeated requests, which now reach another cache. The second run failed the limit on refused starts in its warm-up, whose ramp had been cut to 30 s; both refused hundreds there.

Two gateways of each version served all 12 pairs of owner and sender with the right bytes. Only the pairs of two new ones delegated.
