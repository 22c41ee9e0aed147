# empty_catalog_records_false_refusal

**Found by** a model-run check of the histories of keyed writes.

**Symptom.** Two attempts of one write overlapped while the members were replaced. One got 201, and the other a final 409 without `outcome_unknown`.

**Cause.** The effect of one attempt makes the other fail with 404, 409 or 412. The gateway then records that refusal, which normally fails because of the first one's receipt. An empty or recovered catalog lacks the receipt, and accepted the record.

**Fix.** An attempt's first lookup of its receipt also reads the shard's history and whether it has been opened. The record of a refusal requires that neither was lost since; otherwise the attempt gets 503.

**Test.** `TestRefusalIsNotRecordedAfterALossOfReceipts`, `TestRefusalIsNotRecordedInAShardThatWasEmptied`.

**Cost.** Two more keys in that lookup, and one more read for a refused keyed write. A refusal that spans a recovery needs a retry.

**What failed.** Not built: omitting only the record of `ErrRepeated` leaves the 404 and the 412. The incarnation cannot tell an empty catalog from one that has never been rebuilt.
