# drain_check_ignores_zone_loss

**Found by** a model-run check of storage.

**Symptom.** While another node rebooted, a drain that ended zone tolerance passed with `accepted_risk=none`.

**Cause.** The check compared only the nodes that were up.

**Fix.** It also compares all active nodes.

**Test.** `TestDrainRisksZoneToleranceWhileAnotherNodeIsDown`.

**Cost.** Draining a dead node that zone tolerance depends on now needs `--force`, or a new node first.
