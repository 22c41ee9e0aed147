# An unavailable shard delays the purge events of the others

**Found by** a model-run check of the purge hook.

**Symptom.** The ports of one of two shards dropped all packets. Of 47 acknowledged deletes in the other shard, 8 had an event after 45 s.

**Cause.** A gateway claims one notice from each shard in turn, and each claim from the silent shard waits 10 s.

**Fix.** Each shard has its own goroutine and delivery slots ([purge timers](../purge-timers.md)). In an earlier prototype with such goroutines, all 47 events arrived after 10 to 11 s.

**Test.** `TestBlockedPollOfOneShardDelaysNoPurgeEventOfAnother` failed before.
