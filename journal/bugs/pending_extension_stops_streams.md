# pending_extension_stops_streams

**Found by** the recorded history's check.

**Symptom.** An overwrite that extended the period stayed pending, and every segment of a running stream got 503, although both periods allowed it.

**Cause.** Every change of the availability was logged as a restriction. Gateways closed the video's versions, and could not look them up beside the pending write.

**Fix.** The log's entry tells whether the change forbids anything. If not, gateways keep the versions open, and refresh them in the background. An open response confirms the end of its period by a lookup, as a new request already did. v0.8.0 ignores the new field.

**Rejected.** The finder proposed logging no entry at all. Gateways would then keep the old end for up to 5 minutes, and pass it to proxies, which end their open responses at that time.

The markers are unchanged, so a gateway that learns of any change only from the storage nodes still answers 503. Its record may be several writes old, and an extension of the last one can restrict that. This is the limit that the manual states for every missed write, also in v0.8.0.

**Test.** `TestPendingExtensionStopsNoStream` failed before. `TestPeriodEndsWhereNoRecordIsRead/ExtendedPeriod` fails without the response's lookup.

**Cost.** None that was measured.
