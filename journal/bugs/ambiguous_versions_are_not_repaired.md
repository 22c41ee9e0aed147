# ambiguous_versions_are_not_repaired

**Found by** a model-run reading of the manual.

**Symptom.** An ambiguous version lost a fragment with each failed or drained node, so it could become unreadable before the operator had adopted it.

**Cause.** Repairs and drains work from records.

**Fix.** While the audit counts files without a record, the leader lists the ambiguous versions after each change of the nodes, and has an active node pull each fragment that none has. A drain waits for that.
The pull writes no marker, which would prove an upload, and keeps the modification time, by which an adoption orders the version.

**Test.** `TestAmbiguousVersionIsRepairedAndDrained`.

**Cost.** One listing of all inventories and records for each change of the nodes, only while such files exist. The files of retired nodes are not copied.

**What failed.** Blocking a drain until the operator decides was not built: every failed upload before a loss of the catalog would stop the drains of its 12 nodes, and lost nodes would still erode it.

The first version skipped a version with fewer than 8 reachable fragments, so a drain during an outage of 5 other holders copied nothing. A model-run check of real processes found that (`drain_omits_ambiguous_version.py`).
