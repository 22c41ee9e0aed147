# downgraded_node_counts_as_upgraded

**Found by** a model-run check of operations.

**Symptom.** A gateway was upgraded and rolled back to v0.4.0. Once the other nodes were upgraded, they stored packages that it could not read.

**Cause.** v0.4.0 does not write an otherwise unchanged registration, so the format level of the later release stayed.

**Fix.** Every controller asks each node for its level, and corrects the registration. A node of level 3 that lacks the procedure runs v0.4.0, because the releases in between register their own level.

**Test.** `TestRegisteredFormatLevelsFollowTheRunningProcesses`.

**Cost.** One call to each node every 10 s from each controller. A rollback goes unnoticed for that long, and for good if it was from v0.5.0 or v0.6.0.
