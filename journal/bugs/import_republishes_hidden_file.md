# import_republishes_hidden_file

**Found by** a model-run check of the clients.

**Symptom** A repeated `import --public` published a hidden file, with another work directory or reordered patterns.

**Cause** Only the local receipt kept a skipped import from replacing the patterns.

**Fix** It uses `publishAfterSkip`, as in [skipped_upload_republishes_file](skipped_upload_republishes_file.md).

**Test** `TestHides/SkippedUpload` in `test/operations`. It covers the shared function.

**Cost** A skipped import without a matching receipt reads the manifest.
