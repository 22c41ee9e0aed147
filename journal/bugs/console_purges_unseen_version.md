# console_purges_unseen_version

**Found by** a model-run check of the console.

**Symptom** Purge all destroyed a version that the page did not list.

**Cause** `If-Match` covers only the current version, which a rollback had restored.

**Fix** The console purges each listed version by name.

**Test** `TestStalePages/Purge` in `test/console`.

**Cost** One request for each version, and at most one page of versions for each click.
