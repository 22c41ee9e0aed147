# decoded_small_ranges_exceed_memory

**Found by** a model-run check of the limits.

**Symptom.** While the home of fragment 0 was down, 300 ranges of 100 kB from different segments took 883 to 961 MiB of a budget of 512 MiB.

**Cause.** The request reserved one fragment. Without a healthy copy, `ReadBlock` then read the whole segment and encoded all 12 blocks, which takes 8 to 20 times as much.

**Fix.** The gateway only copies a block. If that is unavailable, the request releases the fragments that it holds, and waits for the memory of the whole segment like any other read.
That read is shared and cached, and nothing is encoded. Pictures of trick play and the audio of a scrubbing stream use the same function. Only repairs still encode.

**Test.** `TestSmallRangesOfADeadServerWaitForTheMemoryOfTheirSegments`. The script's peak is now 418 MiB, of which the cache may take 256.

**Cost.** While a fragment is unavailable, its small ranges put whole segments into the cache.

**What failed.** Nothing. Keeping the first fragment of a range while the second is decoded was rejected: a request that holds memory must not wait, so each would again have exceeded the budget.
