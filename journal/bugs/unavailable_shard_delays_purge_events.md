# An unavailable shard delays the purge events of the others

**Found by** a model-run check of the purge hook.

**Symptom.** The ports of one of two shards dropped all packets. Of 47 acknowledged deletes in the other shard, 8 had an event after 45 s.

**Cause.** A gateway claims one notice from each shard in turn, and each claim from the silent shard waits 10 s.

**Open.** In a prototype, `PurgeHook.Run` gave each shard its own polling goroutine, and they shared the limit of 8 deliveries. All 47 events then arrived after 10 to 11 s.
It has had no independent check, and is not merged. One claimed notice of each shard could wait for that limit, so with many shards and a slow receiver more events would arrive twice.

**Test.** `TestBlockedPollOfOneShardDelaysNoPurgeEventOfAnother`, which is expected to fail.
