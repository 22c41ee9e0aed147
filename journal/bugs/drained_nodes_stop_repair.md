# drained_nodes_stop_repair

**Found by** a model-run check of the core, and of operations as `stopped_drained_nodes_suspend_repair`.

**Symptom.** With half of the nodes drained and switched off, a dead node was never repaired and no plan was published.

**Cause.** Those nodes counted as evidence that the controller was cut off.

**Fix.** Drained nodes that do not answer count neither as failing nor as expected.

**Test.** `TestStoppedDrainedNodesSuspendNeitherRepairNorPlans`.

**Cost.** None.
