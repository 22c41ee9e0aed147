# The last seek of a scrubbing viewer was read like a download

**Found by** a model-run tester of the fix of [excess_requests_refuse_other_starts](excess_requests_refuse_other_starts.md). No release has this bug.

**Symptom.** Through nginx, on slow disks with 32 downloads, the last of 12 quick seeks took 5 to 6 s instead of 1 s. A player that filled its buffer with 8 parallel requests waited as long.

**Cause.** A seek beside 6 loading requests was excess, on the assumption that a player aborts its requests. A caching proxy completes them. Parallel requests overtake each other, and then look like seeks.

**Fix.** 30 such seeks are granted at once, without windows. Parallel requests near the stream's furthest position count as filling a buffer.

**Test.** The script, in which the seek takes 0.95 s again, `TestScrubbingBehindAProxyIsNoExcess` and `TestParallelRequestsFillALongBuffer`.

**Cost.** Each shared URL gets those 30 seeks too. With 8 of them, no other start is refused. With 20, their bursts fill the disks for 40 s, and 16 of 90 were refused instead of none.
