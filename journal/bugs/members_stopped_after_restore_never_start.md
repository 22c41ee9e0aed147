# Members that stopped right after a restore did not start again

**Found by** a model-run check of operations.

**Symptom.** Members that were stopped within 200 ms after `catalog restore` waited, because "a majority of the members has no data".

**Cause.** Each stores a new incarnation on a timer. If only one had, the other disks counted as older, and so as empty.

**Fix.** `restore`, `rebuild` and `recover` return only when a majority of each shard has stored the incarnation. A member that has caught up also rewrites an incarnation file that is invalid or too high.

**Test.** `TestMajorityHasStoredIncarnationWhenRestoreReturns` and `TestMemberRewritesDamagedIncarnationFile`.

**Cost.** Those commands take about 200 ms longer.

**Limit.** If all members stop in that interval before the command returns, they need `catalog recover`.
