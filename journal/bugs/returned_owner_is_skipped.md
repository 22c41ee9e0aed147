# returned_owner_is_skipped

**Found by** a model-run check of authorizations with paused gateways.

**Symptom.** A stream's owner was paused, and had been back for 15 s when metadata stopped. Another gateway answered its first request for a segment of that stream with 503, although the owner had the version open. The second request succeeded.

**Cause.** A gateway checks for a peer's return only when a request would go to that peer, and that request does not wait for the result. So this needs a gateway that has had no such request since the return.

**Fix.** A gateway sends a heartbeat every second to each registered peer that it has found down, with or without requests.

**Test.** `TestFirstRequestAfterTheReturnOfAnOwnerReachesIt`.

**Rejected.** Waiting for the check within the request. A gateway notices an outage of metadata only after 5 s, and would not know to wait before that.
