# A track edit starved while another gateway edited the title

**Found by** a model-run reading of the project's history.

**Symptom.** An edit with a file of 20 MiB got 503 after 16 attempts beside continuous edits of subtitles.

**Cause.** Edits are optimistic across gateways, and a short one always commits before a long one.

**Fix.** An edit that has lost a conflict joins a queue in the video's shard, for which later edits wait. It renews its entry every second, and others delete one that is 5 s old. The queue is advisory: each commit keeps its condition.

**Test.** `TestSourceFormatAndPartOrder/LargeEditOutlastsContinuousSmallOnes` and `TestEditWaitsOnlyForARenewedEntryOfItsVideo`.

**Cost.** One more read of the catalog for each attempt. A gateway that dies in the queue delays the title's edits by 5 s, and its key stays until the next one. Uploads, rollbacks and gateways of v0.6.0 ignore the queue.

**Independent check** by a model. The queue's test gave two edits the same time of arrival, whose order is random, so it was wrong. It now separates them by 1 ms, and its assertions are unchanged.
