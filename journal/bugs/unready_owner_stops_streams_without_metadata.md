# unready_owner_stops_streams_without_metadata

**Found by** one failure of `TestNoForwardedRequestFailsWhenMetadataIsLost` in CI.

**Symptom.** While no metadata member ran, a stream's requests got 503 on a gateway that had relayed them, although the owner ran and had the version open.

**Cause.** A gateway that is slower than its peers for a second becomes unready, and then refused every forwarded request and heartbeat. The sender took itself for the stream's successor,
and could not open the version. A stream that its owner had offloaded took the same path.
Five pauses of the owner, of 350 ms each, reproduced the failure in 4 of 4 runs of that test. The failed CI run's log was not kept, so its cause is inferred from its symptom.

**Fix.** A gateway whose lookup takes over 300 ms asks the owner and then the gateway that started the stream, whatever it believes of their state, while its own lookup continues.
An unready gateway serves such a request. The test then passed 4 of 4 runs with those pauses.

**Test.** `TestUnreadyStarterServesASenderWithoutMetadata` and `TestPausedStarterDoesNotDelayASlowLookup`.

**Cost.** A request that no gateway can serve gets its 503 later, after up to two more attempts to forward it. An unready owner of v0.8.0 still refuses.
An owner that is silent for 1.25 s still causes the documented 503 of an authorization.

**What failed.** Wrong guess: that the owner had answered late. Uniform load reproduces nothing: 15 runs with the race detector, three at a time on 3 busy cores, had no late answer.
