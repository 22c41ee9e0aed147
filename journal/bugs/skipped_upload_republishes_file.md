# skipped_upload_republishes_file

**Found by** a model-run check of suspected causes.

**Symptom** A repeated `upload --public` reported a skip, published a hidden file and withdrew a published one.

**Cause** A skipped upload replaced the patterns.

**Fix** Patterns have a revision, which is 0 until a publish or hide, even one that changes nothing. A track edit or conversion does not reset it. A skipped upload only adds files, and only at revision 0, which the commit checks. Otherwise it changes nothing and says so.

**Test** `TestHides/SkippedUpload` in `test/operations`. `TestWrites/UnreferencedFiles` had expected the bug, and now expects the hide to last.

**Cost** After any edit, publishing takes `files publish`. See also [track_edit_resets_pattern_revision](track_edit_resets_pattern_revision.md).
