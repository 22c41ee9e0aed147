# lagging_member_displaces_renewed_read

**Found by** the tester of the [renewed reads](storage_restart_stops_starts_without_members.md).

**Symptom.** One member was paused, 5 of 12 storage nodes restarted, and the other members died. Once the paused one resumed, 10 of 10 starts got 503. Without it they succeeded.

**Cause.** The gateway preferred a member that had the cached revision. A renewal advances only the time, so the member's read was older than the restarts, and its proof failed.

**Fix.** After that failure, the gateway proves its cached read, if that is later. Giving the member's read the cache's time would save a proof, but it compares revisions that a restart on old disks can use again.

**Test.** `TestLaggingMemberDoesNotDisplaceARenewedRead` failed before.

**Cost.** A second proof for such a read, which takes up to 1 s if it fails.
