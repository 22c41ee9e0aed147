# evicted_version_ends_stream_without_metadata

**Found by** a model-run check of the limits.

**Symptom.** A viewer paused while others started 64 long films, and the only member was killed. The stream then got 503, although a new start of its video succeeded.

**Cause.** An eviction dropped the placement with the manifest, so the stream needed a lookup. The reads that a gateway keeps for an outage had that of the start, under another key.

**Fix.** An eviction keeps the placement. Takedowns follow it like that of an open version, and the stream resumes with one manifest read, without a lookup, on the same evidence as an open version.
These placements take at most a quarter of the table, in which they count: one for each 16 kB of it, or 45,000 with the documented sizing. Beyond that, the oldest needs a lookup again.

**Test.** `TestStreamOfAnEvictedVersionContinuesWithoutMetadata`, `TestEvictedVersionNeedsEvidenceAgainstATakedown`, `TestEvictedVersionFollowsTakedowns`.
Since manifests became [smaller](manifest_is_reread_for_most_segments.md), the script's 64 films fit into the table. It now uses a gateway of 192 MiB, and checks that the manifest was evicted.
It got 0 of 10 segments from a build without the fix, and 10 of 10 with it.

**Cost.** After a gap in the log of removals, a gateway looks these versions up too.

**What failed.** Answering the stream's lookup from the start's cached read was rejected. That read is outdated once the video is overwritten, although the stream of the replaced version continues.
