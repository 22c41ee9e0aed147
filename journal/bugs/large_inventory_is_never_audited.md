# large_inventory_is_never_audited

**Found by** a model-run check of assumptions.

**Symptom.** A node with 3.4 million files was never audited, so its lost fragments were not repaired.

**Cause.** Its inventory exceeded the 64 MiB of a message.

**Fix.** A node answers with whole buckets of at most a million keys, and names those that it omits. Audits and `catalog ambiguous` ask for the rest. The copies of unavailable disks are listed one disk at a time.

**Test.** `TestLargeInventoryIsReadInBoundedMessages`, `TestPagesOfAnInventoryShareOneListing`.

**Cost.** Optional fields. A node of v0.6.0 still answers in one message.

The first version listed the directories again for each page, and missed the reproduction's 120 s on a loaded machine. Later pages now come from the index.
