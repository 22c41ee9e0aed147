# A failed disk kept its free bytes in the metrics

**Found by** the black-box check of the operator's workflows.

**Symptom** An unmounted disk exported its last free bytes, which both space alerts and the dashboard counted.

**Cause** The gauge ignored the disk's state, and so did `free_bytes` of a disk in the list of nodes.

**Fix** Both are 0 for a disk that accepts no copies. The gauge is also 0 on a node that is draining or drained.

**Test** `TestFailedDiskReportsNoFreeBytes`, which failed without the fix. The script passes.

**Cost** Such disks still count in `disk_total_bytes`, so the space alerts fire somewhat earlier.

**What failed** Nothing that was run.
