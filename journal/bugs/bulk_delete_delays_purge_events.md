# bulk_delete_delays_purge_events

**Found by** the black-box check of the system's size.

**Symptom.** With a receiver that takes 1 s, the last events of 1,000 deletes came after a minute.

**Cause.** A gateway posted 16 events of a shard at a time.

**Fix.** During a backlog, each post that takes 50 ms to 2.5 s adds a slot, up to 512 for a gateway, and any other takes one away. The slots thus double with each round trip until the receiver begins to queue. [Health reports](large_publish_stops_purge_events.md) a backlog beyond that.

**Test.** `TestSlowReceiverDoesNotDelayTheEventsOfABulkDelete`: 74 of 400 events were on time before.

**Cost.** Up to 512 connections from each gateway to a slow receiver.

**What failed.** The first fix raised the concurrency whatever the receiver did: see [purge_events_overload_serial_receiver](purge_events_overload_serial_receiver.md).
