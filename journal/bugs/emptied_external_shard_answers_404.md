# An emptied shard answered 404

**Found by** a model-run check of the operator's tools. v0.6.0 has it too.

**Symptom** The external etcd of shard 1 lost its disk and started empty. Once a gateway restarted, or in a cluster that had had a rebuild, its videos got 404, a conditional upload replaced one,
a backup succeeded without them, and a confirmed delete was undone by the rebuild. Health was `ok`.

**Cause** Only a process's memory said that a shard had answered before. `confirmShard` judged an empty shard by shard 0, took it for a new one, and opened it for everybody.

**Fix** A process that finds a further shard open records that in shard 0, as `c/opened-shard/N`. An empty shard with that key stays closed until a rebuild, and health is `critical`.

**Test** `TestEmptiedShardStaysClosedToANewProcess` failed before. `TestHealthIsCriticalOnlyWithALostShard` covers the new condition.

**Cost** One write to shard 0 for each process and further shard, which its first read awaits for up to 1 s, and one read of each shard for each health request. A gateway that starts beside a lost shard is not ready.
A shard that is lost before any upgraded process has read it is not noticed, and after a rebuild by the v0.6.0 command the shard stays closed until it is repeated with this one.

**What failed** The first version called `Put`, which the shards' client does not implement, and crashed. The second closed the shard and left health `ok`.
The finder's restart mode waited for the gateway to be ready, which it no longer becomes.
