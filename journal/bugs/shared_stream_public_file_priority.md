# The clients of one stream got the starts of other videos refused

**Found by** a model-run check of access.

**Symptom.** While 200 clients read a public file through one stream, or its segments with `CMCD=bl=30000`, most starts of another video got 503.

**Cause.** Other files had the deadline of a start and no rate limit. A reported buffer lifted the limit without a bound.

**Fix.** Both have a token bucket of their own, so neither delays a seek. Excess requests also waited for their slot without a limit, and after 8 s nginx would take the gateway for failed. They now get 503 after 5 s if they have nginx's `Prefer: wait=5`. Other clients are only delayed, as promised.

**Test.** `TestReportedBufferDoesNotLiftTheRateLimit` in `deadline`, and `TestExcessFileRequestsAreRefusedBeforeAProxyTimesOut` in `playback`.

**Cost.** Beyond 60 other files at once and 2 a second, the reads of a stream run last. On saturated disks, a request that has its slot can still take over 8 s.
