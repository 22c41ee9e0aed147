# published_stream_stops_without_members

**Found by** the recorded history's check.

**Symptom.** A video was published, and a stream started 20 s later. Without members, its segments got 200 on the stream's owner and 503 on the other gateway.

**Cause.** A gateway that knew any restriction of the ID never asked the owner, who might have missed it. Its own lookup then failed. It remembers the last 100,000 restrictions, however old.

**Fix.** The owner's response has the video order of the lookup that allowed it. The sender checks that against its own restrictions, and declines only an older one. The order also goes into the lease of the relayed response, which had needed a lookup for the same reason.

**Rejected.** The finder proposed sending the order with the request. An owner of v0.8.0 would ignore it, and serve a withdrawn video. A response without an order counts as older than every restriction.

**Test.** `TestSenderWithoutMetadataRelaysOnlyALookupSinceItsLastRestriction` fails with the old rule, and also without the check. `TestTakedownOutlastsAMetadataOutage` now withdraws and publishes the video that must keep playing.

**Cost.** One header in each forwarded request and response. While an owner runs v0.8.0, it serves the requests of such a video in vain.
