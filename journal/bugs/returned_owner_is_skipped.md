# returned_owner_is_skipped

**Found by** a model-run check of authorizations with paused gateways.

**Symptom.** A stream's owner was paused, and had been back for 15 s when metadata stopped. Another gateway answered its first request for a segment of that stream with 503, although the owner had the version open. The second request succeeded.

**Cause.** A gateway checks for a peer's return only when a request would go to that peer, and that request does not wait for the result. So this needs a gateway that has had no such request since the return.

**Fix.** Open; none has been tried. A gateway that can open the version neither itself nor through a successor could wait for the check.

**Test.** `TestSenderWithoutMetadataUsesAReturnedOwner`, an expected failure.
