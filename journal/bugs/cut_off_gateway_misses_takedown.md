# cut_off_gateway_misses_takedown

**Found by** the recorded history's check.

**Symptom.** A gateway was cut off with 36 of 42 storage nodes. A delete got 503, but lookups and the change log showed it, while that gateway still started the video.

**Cause.** A removal was published once 5 nodes had it, whatever its range lacked.

**Fix.** It stays pending while 36 nodes of its range lack it, which is exactly when a gateway can have a quorum without it. The majority's side answers 503 for the video meanwhile.

**Test.** `TestDeleteStaysPendingOnlyWhileAGatewayMayHaveAQuorumWithoutIt`, which failed before.

**Cost.** In that state, the video's listing page and backups get 503, and its purge event and its mirror wait.

**What was rejected.** Treating a delete like a hide, which is pending from 28 missing nodes. That would delay the purge events of 0.2% of the videos during the outage of a zone, although no gateway could serve them.

**Still open.** Once those nodes are drained and removed, the delete is published, still without an acknowledgement, while the cut-off gateway can serve the video until its lease ends. Keeping it pending would stop backups and the purge event for 25 hours. `TestDeleteIsInvisibleWhileRemovedNodesMayFormAQuorum` is the expected failure.
