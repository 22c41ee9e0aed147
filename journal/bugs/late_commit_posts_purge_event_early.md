# A delete that committed after a metadata outage posted its purge event early

**Found by** a model-run check of the core.

**Symptom.** The controller and two of three metadata members were down for 13 s. The deletes in flight got 503, and committed when the members returned. Each one's only event arrived within 1 s.
A gateway that reconnected 3 s later served the segments until then, so a cache could fill again. That affected 3 to 8 of 20 deletes in each of 4 rounds, and 1 of 4 rounds with a running controller.

**Cause.** A takedown chooses the due time of its notice before the commit.

**Fix.** For 10 s after a gateway's start, or after a claim that failed or took over 1 s, a notice's first delivery does not complete it. The event is posted again 10 s later.

**Test.** `TestPurgeEventIsRepeatedAfterAMetadataOutage` failed before.

**Cost.** Such events arrive twice. A gateway of v0.6.0 still posts them once.

**Open.** A delete that got 503 may have no markers until its repetition or garbage collection. Without a controller, a gateway that stays cut off from metadata can therefore serve the video after the last event.
`TestPurgeEventFollowsTheMarkersOfARepeatedDelete` is an expected failure. Writing the markers at the first claim would need a second event for every takedown; that was not tried.
