# hung_disks_refuse_starts

**Found by** a model-run check of the core.

**Symptom.** With 4 hung disks among 12 nodes, every start got 503.

**Cause.** Such nodes were up without headroom, and admission reserved for the pause of a fifth.

**Fix.** A node whose disks are all unavailable, with over 5 s of backlog, is down in the plan. Gateways take it for the pause that has happened.

**Test.** `TestNodeWhoseReadsAreStuckIsDownInThePlan`, `TestOnlyServersThatAreDownInThePlanReplaceTheReservedPause`.

**Cost.** None.

Still open: with 4 hung homes, starts are refused until the hang is detected after 10 s, and while no controller leads. A gateway cannot tell those nodes from overloaded ones.
