# wrong_clock_extends_maintenance

**Found by** a model-run check of history.

**Symptom.** A maintenance of 5 s lasted 30 days, and suspended repair, if one clock was that far off.

**Cause.** Its end was computed and compared with wall clocks.

**Fix.** The gateway and the controller use the cluster's time.

**Test.** `TestMaintenanceEndsInTheClusterTime`, `TestPremieresAndMaintenanceFollowTheClusterTime`.

**Cost.** None.
