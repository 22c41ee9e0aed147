# stale_shard_count_controller

**Found by** a model-run check of recovery.

**Symptom.** A controller with the old shard count rebuilt records into the wrong shard, and reported nodes as drained that held fragments.

**Cause.** See [stale_shard_count_purge](stale_shard_count_purge.md).

**Fix.** It cannot register, so it never leads.

**Test.** See [stale_shard_count_purge](stale_shard_count_purge.md).

**Cost.** None beyond that fix.
