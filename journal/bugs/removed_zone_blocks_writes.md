# removed_zone_blocks_writes

**Found by** the black-box check of the system's size.

**Symptom.** 120 nodes lost one zone of three. After the drain and `node remove`, 23 to 31 of 100 overwrites and takedowns got 503, for 25 hours.

**Cause.** A removed node that may not know of its drain stays in the writers' ranges for the [lease](../registry-lease.md). It displaced no other node, so a range had 52 remaining nodes and about 26 removed ones, while a write could still miss only 27.

**Fix.**

- The leased nodes keep their former place, so the range is the 52 nodes from before their removal. That one range suffices. A gateway that was cut off later knows of some removals, and each of those replaces a node that lacks the write by one that may have it.
- Nodes that were added since must not shorten that range, because the cut-off gateway may never learn of them. A retirement now records the roster limit and the highest node ID. A write checks the former range of each such limit, and the present range [separately](growth_after_removal_blocks_writes.md).
- Even then, 0.2% of the ranges have over 27 nodes of one zone of three, which is two at 1,800 nodes. A gateway needs 36 answers, and the difference of 8 was meant for nodes that left without their knowledge. The lease had made it redundant. A write now uses it for such nodes, only as far as it needs. By the binomial distribution, under one range in a million has 36.
- The roster limit rises once fewer than 36 nodes of each range lack the roster, instead of 28. Otherwise replacements might never count while a zone is down (a lead of the same check, not reproduced).

**A second bug.** The new random test also failed on the old code for safety: if the cluster grew by its own size or more after the removal, a write was acknowledged while a gateway that was cut off with the removed nodes still had its quorum. The recorded limit ends that.

**Test.** `TestLostZoneBlocksNoWriteAfterItsDrainOrRemoval` takes the five worst of 3,000 IDs, for 120 and 1,800 nodes and four layouts. `TestWriteAndEvidenceExcludeEachOtherAfterRemovalsAndReplacements` runs the real poller against the real writer. Both failed before. The model test now takes `-storage-nodes`, and 12 schedules passed with 80.

**Cost.** Two more fields in a retired node's record, which v0.8.0 ignores. Its own retirements lack them, and keep the long range until their lease ends. In a range with over 23 departed nodes, a write has up to 8 fewer holders, and no margin beyond the gateway's quorum.

**What failed.** Letting the leased nodes simply take their place is unsafe once replacements arrive: they shorten the range, and the gateway does not know them. The highest leased ID is no substitute for the recorded limit, because a lost zone of the oldest nodes would then block every range. Both were found by reasoning, and not run.
