# dry_run_fails_identical_source

**Found by** a model-run check of the clients.

**Symptom.** After a library had moved to another prefix, `import --dry-run` reported its keys as `failed`. The real run skipped them.

**Cause.** The dry run reported that another key owns the ID. The real run does so only if the content differs.

**Fix.** The dry run reports `compare` with a reason, unless the sizes differ.

**Test.** `TestDryRunComparesAnotherKeyThatMayHaveTheStoredContent`. `TestDryRunAcceptsSecondKeyAfterDamagedKey` is the expected failure of the open case.

**Cost.** Some real collisions no longer fail a dry run. It reads no content, so it still fails the second of two new keys with one ID, even if they are equal or the first is damaged, and it ignores a `Content-Encoding`.

## Final fix

Both runs apply the same [plan](../import-plan.md). Keys with one ID and different ETags both need a review, and of equal ones the first is stored.

**Test.** `TestImportPlans/equal`, `TestCollisionLeavesAtMostOneImport`. **Cost.** A good key no longer wins over a damaged one, or over an equal one with other parts, without an `--exclude` or an edit.
