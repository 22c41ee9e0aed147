# A new leader lent all starts

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** After a controller's restart in an overload with missing replicas, 10 of 220 starts were admitted.

**Cause.** Lending counted the audience that a new planner finds as negative departures, so the demand seemed unbounded.

**Fix.** A new planner ignores that audience (`45ef86c8`). 96 of 191 starts were then admitted.

**Test.** `TestNewPlannerLendsOnlyTheExcessOfAnAudienceThatItFinds` in `internal/controller/planner`.

**Cost.** None measured.
