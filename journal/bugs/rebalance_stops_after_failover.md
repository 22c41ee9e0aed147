# rebalance_stops_after_failover

**Found by** a model-run check of storage.

**Symptom.** A new node stayed at 30% of its share after an election, or after it had been down.

**Cause.** The receivers were in the leader's memory, and only while they were up.

**Fix.** They are stored in the catalog, and kept while they cannot receive.

**Test.** `TestRebalancingContinuesAfterAFailover`.

**Cost.** One key, written when the set changes.
