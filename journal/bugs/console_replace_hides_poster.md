# console_replace_hides_poster

**Found by** a model-run check of the console.

**Symptom** Replacing a package ended its poster's link without notice.

**Cause** A new version has no public files.

**Fix** The confirmation says so. Copying the patterns would publish files that nobody has reviewed.

**Test** `TestStalePages/Replace` in `test/console`.

**Cost** One listing before the confirmation.
