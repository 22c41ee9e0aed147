# A client with a doubtful shard count accepted writes

**Found by** a model-run check of the core.

**Symptom** In an external etcd with fewer than 16 videos, the first upgraded gateway had `shard_count` 3 instead of 2. It confirmed uploads that no other gateway found, and deletes without effect, also after the whole upgrade.

**Cause** If a few records contradicted a client's count, it stored none but went on serving, so that a correct client could not be locked out. Its own misplaced records then kept the correct clients from storing theirs.

**Fix** Such a client is refused. So is one for which over a quarter of any one shard's sample is misplaced.

**Test** `TestFirstClientIsRefusedIfAFewRecordsContradictItsShards` failed before.

**Cost** If a misconfigured gateway of v0.6.0 has left that many misplaced records, correct upgraded clients get 503 until `catalog rebuild`, which the error names.

**What failed** The earlier fix put availability before data.
