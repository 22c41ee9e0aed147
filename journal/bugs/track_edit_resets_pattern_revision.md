# track_edit_resets_pattern_revision

**Found by** a model-run check of public files.

**Symptom** After a hide and a track edit, a skipped `upload --parts --public` published the file, if v0.6.0 had made the edit or the catalog had been rebuilt since.

**Cause** In both cases the copied patterns have the order of an upload, and so revision 0.

**Fix** The listing of a title that has replaced another version has `may_be_inherited`, and a skipped upload then publishes nothing. Another order in the marker would not have covered what v0.6.0 has stored.

**Test** `TestHides/CopiedPatterns` in `test/operations`.

**Cost** A title that was uploaded over another version also needs `files publish` for files that its upload did not select.
