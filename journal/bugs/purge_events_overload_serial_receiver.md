# purge_events_overload_serial_receiver

**Found by** a model-run tester of the fixes, before any release had it.

**Symptom.** After 600 deletes, a receiver with one worker had up to 512 posts waiting. Nearly all timed out and were repeated, and a later event was still missing after 120 s.

**Cause.** The first fix of [bulk_delete_delays_purge_events](bulk_delete_delays_purge_events.md) added posts whenever the earlier ones were slow, which is also how a saturated receiver looks.

**Fix.** The slots follow the latency, and bound the claims too, so no claim expires while it waits.

**Test.** `TestReceiverWithOneWorkerIsNotOverloaded`, whose longest post took 51 s before.

**Cost.** The slots need five round trips to reach their maximum, so the test of the slow receiver allows 5 s instead of 3. A receiver that always takes over 2.5 s gets 16 posts at a time.
