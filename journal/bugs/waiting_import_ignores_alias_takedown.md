# waiting_import_ignores_alias_takedown

**Found by** a model-run check of the fix of [waiting_import_undoes_hide](waiting_import_undoes_hide.md).

**Symptom.** A second playlist changed a title's ID from `film` to `film-alpha`. `film` was deleted, or its poster hidden, while `import` waited for a cluster that refused uploads. The import then stored the title, with a public poster.

**Cause.** It looked up the title's other IDs once, and then retried its upload for up to 6 hours.

**Fix.** Each retry repeats those lookups, unless an earlier attempt or another client has written the video.

**Test.** `TestImportRetryKeepsATakedownUnderAnotherID`.

**Cost.** Those lookups, in retries only. By reading, a retry that coincides with the same run's replacement of that other video omits its title until the next run.

**What remains.** A commit has no condition on another ID, which may be in another shard. A takedown of the old ID during the title's transfer therefore leaves the new ID, like one just after the import. By reading, so does one that precedes the late commit of a failed attempt, although the title is then reported as omitted.
