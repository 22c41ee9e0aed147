# hung_disks_fail_segments

**Found by** a model-run check of storage.

**Symptom.** With 4 hung disks, 66 of 120 segments got 503 while 8 nodes were idle.

**Cause.** Such nodes answer heartbeats, so only hedges replaced their reads, and the hedge budget ran out.

**Fix.** A request that has waited for 2 s is replaced outside the budget if another holder is nearly idle. Busier holders are asked once the deadline is 4 s past, so that an overload does not multiply the requests.

**Test.** `TestReadsBeyondTheHedgeBudgetSurviveFourHungDisks`.

**Cost.** Further requests for reads that are over 2 s old.
