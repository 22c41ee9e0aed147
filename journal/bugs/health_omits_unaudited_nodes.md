# Health was `ok` before a node's files had been compared with the catalog

**Found by** a model-run reading of the controller's status.

**Symptom** After an election or a node's restart, health said `ok` and at-risk was empty until the audit ended, even if five running nodes had lost a video's files.
At 40 million videos that audit takes minutes. The gauges of degraded and unreadable videos were 0 whenever the counts were unknown.

**Cause** `Durability.Stale` covered only the repairer's scan of impaired nodes. A node that answers its polls is not impaired, and only the auditor learns what it lacks.

**Fix** The auditor reports the session of each node whose absent files it has counted: that is after a scan that listed its keys, or whose digests all matched. The counts are stale while a running node's
present session is not among them. A periodic audit does not reset this. While the counts are stale, a gauge that would be 0 is omitted.

**Test** `TestCountsAreStaleUntilEachSessionOfANodeIsAudited`, which failed without the fix.

**Cost** Health is `warning` after each election until the first audit ends, and for a moment after each restart of a node.

**What failed** Nothing that was run. `UnauditedNodes` looked like the signal, but it is 0 before the first scan, and stays above 0 for as long as a file cannot be repaired.
Omitting every stale gauge would have reset a firing alert at each change of a node's state.
