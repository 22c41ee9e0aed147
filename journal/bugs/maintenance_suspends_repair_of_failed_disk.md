# maintenance_suspends_repair_of_failed_disk

**Found by** a model-run check of operations.

**Symptom.** Disks that failed in running nodes were not rebuilt until the nodes' maintenance ended, although videos were endangered.

**Cause.** Repair applied maintenance to each unavailable disk. The documents apply it to a node while it is down.

**Fix.** It applies only to a node that is down.

**Test.** `TestMaintenanceDoesNotSuspendTheRepairOfARunningNodesDisk`.

**Cost.** A disk that is unmounted during maintenance is rebuilt unless its node is stopped first.
