# starting_gateway_trusts_wrong_clock

**Found by** the black-box check with wrong clocks.

**Symptom.** For about 100 ms after its start, a ready gateway whose clock was 2 hours off served embargoed videos and accepted expired links.

**Cause.** The cluster's time is the wall clock's until the first synchronization, and only writes waited for that.

**Fix.** A gateway becomes ready only after it, which also covers forwarded requests. Playback, a proxy's authorizations and all requests for videos wait for it in the gate that they share.

**Test.** `TestReadsOfVideosWaitForTheClusterTime` and `TestPlaybackAndReadinessWaitForConnectionsAndTheClock`. Each fails without its half.

**Cost.** Readiness can be one retry of 100 ms later. A gateway that reaches too few nodes to check its clock answers lookups with 503.
