# A delete that committed after a metadata outage posted its purge event early

**Found by** a model-run check of the core.

**Symptom.** The controller and two of three metadata members were down for 13 s. The deletes in flight got 503, and committed when the members returned. Each one's only event arrived within 1 s.
A gateway that reconnected 3 s later served the segments until then, so a cache could fill again. That affected 3 to 8 of 20 deletes in each of 4 rounds, and 1 of 4 rounds with a running controller.

**Cause.** A takedown chooses the due time of its notice before the commit.

**Fix.** The [timer](../purge-timers.md) starts when a gateway has observed the notice and published the write's markers.

**Test.** `TestPurgeTimerOfALateCommitStartsAtItsObservation` and `TestPurgeTimerStartsAfterTheMarkersOfAFailedDelete`.

**What failed.** A first fix repeated the events of the first 10 s after an outage that the gateway had seen. It missed the outages of other shards, and a delete that got 503 without markers.
