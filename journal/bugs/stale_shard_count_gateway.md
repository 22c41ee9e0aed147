# stale_shard_count_gateway

**Found by** a model-run check of recovery.

**Symptom.** A gateway with the old shard count answered 404 for stored videos, and acknowledged uploads and deletes that no other gateway saw.

**Cause.** See [stale_shard_count_purge](stale_shard_count_purge.md).

**Fix.** It never becomes ready, and logs both counts.

**Test.** See [stale_shard_count_purge](stale_shard_count_purge.md).

**Cost.** None beyond that fix.
