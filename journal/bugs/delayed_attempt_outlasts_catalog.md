# delayed_attempt_outlasts_catalog

Fixed for an attempt that arrives after the rebuild. Open for a delete or hide that arrives during it.

**Found by** a model-run reading of the fix of [delayed_attempt_outlasts_receipt](delayed_attempt_outlasts_receipt.md).

**Symptom.** An attempt that a proxy or a paused gateway holds from before a loss of the catalog until after the rebuild applies again.

**Cause.** The key of its request was written after the backup, and no marker had it.

**Fix.** Two parts:

1. The first marker of a keyed write carries the hash of its request, and a refused retry writes a marker with only that. A storage node lists those of the last 7 days as separate markers.
   The rebuild restores their keys, and copies scarce ones like any other marker.
2. A gateway records when each attempt arrived. A request that it reads within 3 s after a pause of its process counts from the start of that pause, because it may have waited in a socket.
   If a rebuild ended over 4 s after the arrival, or is still running, a first attempt needs an unchanged video, as a retry does.

**Test.** `TestFirstAttemptThatOutlastsTheCatalogHasNoEffect`, `TestRefusalOfARetryOutlastsTheCatalog`, `TestFirstAttemptThatAGatewayHoldsAcrossARecoveryHasNoEffect`, `TestRequestThatIsReadAfterAPauseAcrossARecoveryHasNoEffect`.

**Cost.** 24 bytes in one marker of each keyed write, once every node is upgraded. A refused retry needs a round of markers, and so 5 storage nodes. A rebuild writes one key for each request of the last 7 days; beyond 5 million in a shard, only those of the last hour.
One or two reads for a keyed write that takes over 4 s. For 3 s after a pause across a recovery, a new write can get 503 ([new_write_refused_after_gateway_pause](new_write_refused_after_gateway_pause.md)).

**What remains.** A delete or hide must work during a rebuild as soon as 5 storage nodes are up. Take two histories: in one, a delete was applied, with its markers on nodes that are still down, and a proxy holds a duplicate. In the other, the client sends that request for the first time.
The catalog, the running nodes and the request are the same in both, so the gateway applies both or neither, and the takedown has precedence. `TestFirstAttemptThatArrivesDuringARebuildHasNoEffect` is an expected failure.

By reading, a key is also lost if the request's own markers all failed and another write published its effect, or if all their nodes were replaced within the 7 days. The controller does not republish keys, which would send up to 5 million of each shard after a change of the ring.

**What failed.** The first version also marked tus uploads without a key, whose URL stands in for one. In `TestAllFeatures`, one that was resumed after a restore got 409 `outcome_unknown`, which ends it for a tus client.
They are unmarked again, so such a resumption stores a second version (`TestUploadWithoutAKeyCanBeRepeatedAfterARebuild`). The gateway's own record of a finished upload rejects its duplicates.

It also wrote no marker for the retry of a delete that found no video and no earlier deletion. In a model-run check of real processes, the first attempt then removed a later upload after a rebuild
(`TestRetriedDeleteOfAnAbsentVideoOutlastsTheCatalog`). Such a retry now needs 5 storage nodes, like a refused one.

These designs were not built:

- A sending time in the request refuses clients with a wrong clock, and long uploads behind a buffering proxy.
- A separate marker in each write has no copy, so it would go to a node's first disk and cost a second sync.
- Listing the request within the write's marker would make the rebuild decode CBOR for every keyed upload, however old, and take a move's marker for that of another commit.
- A rebuild that cancels a takedown whose key it finds would have to undo the retirements and the deletion's markers, which gateways have already obeyed.
