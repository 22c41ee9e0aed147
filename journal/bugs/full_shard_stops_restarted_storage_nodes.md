# full_shard_stops_restarted_storage_nodes

**Found by** a model-run check of the core promises.

**Symptom.** With shard 0 at its quota, a restarted storage node never became ready. A delete got 500.

**Cause.** The node wrote its unchanged data directories at each start. etcd's quota error was not classified.

**Fix.** An equal value is not written. A write to a full shard gets 503, and the message names the quota.

**Test.** `TestFullShardRefusesOnlyChanges`.

**Cost.** One more read at a node's start.

**What failed.** Nothing. Health still does not name the quota.
