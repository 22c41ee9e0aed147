# export_resumes_cursor_of_lost_cluster

**Found by** a model-run tester of the operator's tools.

**Symptom.** A cluster was installed again with its credentials, and restored from its export. The exporter resumed at the lost cluster's cursor, and skipped uploads and deletes, while `status` and `verify` passed.

**Cause.** A cursor identified its log by the cluster's ID and the shard's history, and a catalog that was never rebuilt has no history.

**Fix.** A shard gets a random installation ID when it is first opened, and the cursor includes it. Every reader of the log thus gets 410, and compares.

**Test.** `TestCursorOfAnEarlierInstallationHasExpired`, which failed before.

**Cost.** One key for each shard. A shard of v0.8.0 has none, so its cursors stay valid through the upgrade.

**What was rejected.** A history from the start would change what an absent one means to writes and retries. An ID that the first entry creates would expire the cursors of an empty log.
