# delayed_attempt_outlasts_catalog

**Found by** a model-run reading of the fix of [delayed_attempt_outlasts_receipt](delayed_attempt_outlasts_receipt.md).

**Symptom.** An attempt that a proxy or a paused gateway holds from before a loss of the catalog until after the rebuild applies again.

**Cause.** The key of its request was written after the backup, and no marker had it.

**Fix.** Four parts:

1. The first marker of a keyed write carries the hash of its request, and a refused retry writes a marker with only that. A storage node lists those of the last 7 days as separate markers.
   The rebuild restores their keys, and copies scarce ones like any other marker.
2. A gateway records when each attempt arrived. A request that it reads within 3 s after a pause of its process counts from the start of that pause, because it may have waited in a socket.
   If a rebuild ended over 4 s after the arrival, or is still running, a first attempt needs an unchanged video, as a retry does.
3. During a rebuild, a keyed delete or hide gets 503 with an `Idempotency-Challenge`, which changes with each loss of commits. Only an attempt that repeats it takes effect, and a duplicate from before the loss cannot.
   If that 503 took 2 s or more, a proxy may have sent the attempt to the lost catalog too, so the Go client counts it for the age.
4. A tus upload without a key is marked under its URL. Its resumption gets the newest version with the same SHA-256, or 409 `outcome_unknown` if none is left.

**Test.** `TestFirstAttemptThatOutlastsTheCatalogHasNoEffect`, `TestRefusalOfARetryOutlastsTheCatalog`, `TestFirstAttemptThatAGatewayHoldsAcrossARecoveryHasNoEffect`, `TestRequestThatIsReadAfterAPauseAcrossARecoveryHasNoEffect`,
`TestFirstAttemptThatArrivesDuringARebuildHasNoEffect`, `TestRetryAfterADelayedChallengeHasAnAge`, and on separate processes `TestAttemptsFromBeforeTheLossOfTheCatalogHaveNoEffect`.

**Cost.** 24 bytes in one marker of each keyed write, once every node is upgraded. A refused retry needs a round of markers, and so 5 storage nodes. A rebuild writes one key for each request of the last 7 days; beyond 5 million in a shard, only those of the last hour.
One or two reads for a keyed write that takes over 4 s. For 3 s after a pause across a recovery, a new write can get 503 ([new_write_refused_after_gateway_pause](new_write_refused_after_gateway_pause.md)).
During a rebuild, a keyed takedown needs a second attempt. A client that never repeats the challenge must omit its key.

**Second fix.** A key was still lost if the request's own markers failed and another write published its effect, or if all their nodes were replaced within the 7 days.
The key is now part of the [pending write](../pending-writes.md) (`TestNoAnswerRevealsAPendingWrite`), and a drain sends all keys to their witnesses before it ends
(`TestUsedRequestOutlastsTheRemovalOfItsNodesAndTheCatalog`). That is up to 5 million markers for each shard, so a restart does not.

**What failed.** The first version also marked tus uploads without a key, whose URL stands in for one. In `TestAllFeatures`, one that was resumed after a restore got 409 `outcome_unknown`, which ends it for a tus client.
Unmarking them made such a resumption store a second version.

An earlier argument held that no gateway can tell a duplicate from a new delete during a rebuild. It overlooked that only the new one has a client that answers.

It also wrote no marker for the retry of a delete that found no video and no earlier deletion. In a model-run check of real processes, the first attempt then removed a later upload after a rebuild
(`TestRetriedDeleteOfAnAbsentVideoOutlastsTheCatalog`). Such a retry now needs 5 storage nodes, like a refused one.

These designs were not built:

- A sending time in the request refuses clients with a wrong clock, and long uploads behind a buffering proxy.
- A separate marker in each write has no copy, so it would go to a node's first disk and cost a second sync.
- Listing the request within the write's marker would make the rebuild decode CBOR for every keyed upload, however old, and take a move's marker for that of another commit.
- A rebuild that cancels a takedown whose key it finds would have to undo the retirements and the deletion's markers, which gateways have already obeyed.
