# With several shards, a purge event is not repeated after an outage

**Found by** a model-run check of the fix of [late_commit_posts_purge_event_early](late_commit_posts_purge_event_early.md).

**Symptom.** With 8 shards and an outage of 13 s, 1 to 4 of 20 deleted videos were served after their only event, in 5 of 6 rounds. With one shard, both rounds passed.

**Cause.** A gateway polls the shards in turn. While one claim waits, it observes no outage of the other shards.

**Fix.** A [timer](../purge-timers.md) starts when a gateway observes the notice, so no outage needs detecting.

**Test.** `TestPurgeTimerOfALateCommitStartsAtItsObservation`.
