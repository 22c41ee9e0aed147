# Health forgot the fragments that a replaced disk had lost

**Found by** the black-box check of disks and repair.

**Symptom** With replaced disks and one node down, 241 videos had 8 fragments. Health alternated between that number and 4, without `stale`.

**Cause** The scans of impaired nodes overwrote the audit's counts, and knew nothing of its absent copies. A long audit likewise overwrote counts with those of its old view.

**Fix** [One record of missing copies](../missing-copies.md).

**Test** `TestHealthAndRiskListMatchTheFilesUnderRandomFaults`, which failed without the fix. The script passes.

**Cost** See there.

**What failed** Nothing that was run.
