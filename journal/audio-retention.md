# Reading audio once, and small ranges

**Problem.** A remuxed file's video and audio share one object, and players request them separately. A full frequency-aware cache does not admit
an object that has been requested once, so the audio request read the whole object again in 28-94% of cases.

| Option | Outcome |
| --- | --- |
| Pin the whole object for 30 s | 2.5 MB for each pending request, or 19 MB for each viewer that takes no audio. Kept only for audio that comes first. |
| Read only the data fragment that contains the audio | 9 or 10 reads instead of 8, from a fixed server. Not built. |
| Copy the audio part, about 64 kB, and pin that | Chosen. It is cheap enough to keep for 2 minutes. |

Pins are counted, not tied to streams. A request ends a pin for its own part if there is one, and otherwise pins the other part. Two requests
that share one read would each pin the other's part, so a mutex orders them. The pin is found from other gateways through the video's
[coordinator](cooperative-cache.md). `TestAudioIsReadOnceWithAFullCache` counts exactly one read for each segment, in both orders.

With `--cache-bytes 0` the storage nodes keep the block for a second request. That does not apply under the per-fragment injection, which by
definition gives no discount for a node's memory.

With a real MP4 file, physical injection and a random one of 3 gateways for each request, video alone cost 0.59 disk operations for each segment. With audio
after, before and beside it, the cost was 0.60, 0.50 and 0.75, and with `--cache-bytes 0` it was 0.60, 0.53 and 0.53 (80 segments each).

**Small ranges.** A 30 kB trick-play range read 42 times its bytes. It now reads one or two data fragments, so about 5 times. The object's checksum
cannot verify a part, so the block's checksum does, which covers the version, object and fragment. Reading less than a block needs finer checksums, and so a new format.
