# bulk_delete_delays_purge_events

**Found by** the black-box check of the system's size.

**Symptom.** With a receiver that takes 1 s, the last events of 1,000 deletes came after a minute.

**Cause.** A gateway posted 16 events of a shard at a time.

**Fix.** A post counts toward those 16 only for 50 ms, and a gateway has up to 512 open. A fast receiver thus sees the same concurrency as before, and a slow one gets up to 320 new posts a second for each gateway and shard. [Health reports](large_publish_stops_purge_events.md) a backlog beyond that.

**Test.** `TestSlowReceiverDoesNotDelayTheEventsOfABulkDelete`: 74 of 400 events were on time before.

**Cost.** Up to 512 connections from each gateway to a slow receiver.
