# delayed_attempt_outlasts_receipt

**Found by** a model-run reading of the code.

**Symptom.** An attempt that arrived over 10 minutes after its retry applied again. A duplicate of a delete removed a later upload.

**Cause.** The receipt had expired, and the attempt's age header dates from before its delay.

**Fix.** The commit also writes `e/<id>/<request>`, which lasts 7 days and is backed up. Each attempt's commit requires its absence, and otherwise gets 409 `outcome_unknown`. A request that changed nothing writes the key only once it is retried, so repeated writes without effect cannot fill a shard.

**Test.** `TestFirstAttemptThatOutlastsItsReceiptHasNoEffect`, `TestRefusalThatARetryHasSeenOutlastsItsReceipt`.

**Cost.** One key of about 70 bytes plus the ID for 7 days, for each write with an idempotency key, [up to 5 million in a shard](used_request_keys_fill_shard.md).

**What failed.** Longer receipts would keep whole records, in a range that the controller scans every 5 s. [A loss of the catalog](delayed_attempt_outlasts_catalog.md) drops the keys that follow the backup.
