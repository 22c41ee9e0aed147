# gateway_memory_has_no_plateau

**Found by** a [soak](../slow-recovery.md#the-soak) of 30 minutes, in which each gateway grew from 310 to 880 MiB.

**Cause.** No leak, but a cache that was still filling. In heap profiles of a repetition, manifests were 60% of the live heap and the only large part that grew: from 93 to 106 MB between minutes 4 and 12 of the load.
A version never left the table before that was full, at 528 MB in this scenario, and the resident memory is about three times the live heap. That repetition was ended after 15 minutes.

**Fix.** A manifest leaves after 10 minutes without a request, so the memory follows the audience and not the uptime. Its [placement stays](evicted_version_ends_stream_without_metadata.md), so a paused stream loses nothing in an outage.
The table's floor of 128 MiB, which exceeded the smallest `--memory-bytes`, is now at most a quarter of the memory beside the cache.

**Test.** `TestMemoryFollowsTheAudienceInsteadOfTheUptime`, `TestVersionsFitIntoASmallBudget`. The soak with the fix had 1.9 million correct segments:

| Minute of the load | 3 | 9 | 15 | 21 | 27 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Mean resident memory of the 12 gateways in the next 3 minutes, MiB | 372 | 485 | 507 | 495 | 474 | 498 |

The manifests of one gateway stayed between 82 and 112 MB from minute 10, while its manifest reads rose from 2,314 to 4,666.
**That trial failed its limits on starts and stalls.** Builds and tests took its 4 cores several times, so it had 133 viewers for each disk instead of 160. Starved gateways open each other's versions, which raises their memory.

**Cost.** A start or a resumption after 10 idle minutes reads the manifest again. The effect on capacity was not measured. The placements of evicted versions and the reads that are kept for an outage still grow slowly,
by a few kB for each video, up to a quarter of the table's size each.

**What failed.** Nothing was tried before.
