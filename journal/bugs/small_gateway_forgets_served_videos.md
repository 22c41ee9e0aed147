# small_gateway_forgets_served_videos

**Found by** a model that tested the changes of the gateway's memory budget.

**Symptom.** With `--memory-bytes 128MiB` and all members down, 1,014 of 5,000 videos that the gateway had served got 503. v0.8.0 kept eight times as many. The manual stated no limit.

**Cause.** The reads for an outage are in a bounded cache, a quarter of the size of the open versions. v0.8.0 gave those at least 128 MiB, which was the whole budget here. `1c95e5f2` lowered that floor to make the budget a bound.

**No change of the code.** Every cache has a size, and the former floor would break the memory budget again. The manual now states the size. A gateway of 1 GiB or more keeps as much as in v0.8.0.
