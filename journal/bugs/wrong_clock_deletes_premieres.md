# wrong_clock_deletes_premieres

**Found by** a model-run check of history.

**Symptom.** A controller whose clock was 30 days ahead deleted tomorrow's premiere.

**Cause.** Premieres were compared with wall clocks.

**Fix.** Gateways and the controller use the cluster's time. The planner gets start times in its own clock.

**Test.** `TestPremieresAndMaintenanceFollowTheClusterTime`.

**Cost.** None.
