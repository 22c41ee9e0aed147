# running_gateway_never_registers

**Found by** a model-run check of recovery.

**Symptom.** A gateway or controller that kept running through a rebuild without a backup was never listed again, and got no plans.

**Cause.** They registered once.

**Fix.** They register again in each new incarnation, but not in an empty catalog, where that would make the restore fail. The first version blocked in the gateway's registration, which hung one of its tests.

**Test.** `TestRunningGatewayRegistersAgainAfterARecoveryButNotInAnEmptyCatalog`.

**Cost.** One read every 2 s for each gateway and controller.
