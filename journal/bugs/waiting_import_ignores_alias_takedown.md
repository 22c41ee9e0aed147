# waiting_import_ignores_alias_takedown

**Found by** a model-run check of the fix of [waiting_import_undoes_hide](waiting_import_undoes_hide.md).

**Symptom.** A second playlist changed a title's ID from `film` to `film-alpha`. `film` was deleted, or its poster hidden, while `import` waited for a cluster that refused uploads. The import then stored the title, with a public poster.

**Cause.** It looked up the title's other IDs once, and then retried its upload for up to 6 hours.

**Fix.** Each retry repeats those lookups, unless an earlier attempt or another client has written the video.

**Test.** `TestImportRetryKeepsATakedownUnderAnotherID`.

**Cost.** Those lookups, in retries only. By reading, a retry that coincides with the same run's replacement of that other video omits its title until the next run.

**What remains.** A commit has no condition on another ID, which may be in another shard. A takedown of the old ID during the title's transfer therefore leaves the new ID, like one just after the import. By reading, so does one that precedes the late commit of a failed attempt, although the title is then reported as omitted.

## Final fix

A title [keeps its ID](../import-plan.md), so the commit's own precondition covers its takedown. A new title that contains other videos checks them before and after its commit, and undoes the commit after a takedown.

**Test.** `TestImportPlans/waiting`, `kept` and `merged`. **Cost.** The first episode of a directory keeps the directory's ID. The undo of a new video needs the scope `delete`; without it, the title fails and names the video.
