# import_stores_hidden_file_again

**Found by** a model-run check of public files.

**Symptom** `import --public` published a hidden file when it stored the title again: with `--replace` after a segment had changed, or under a second ID after another playlist had appeared in its directory.

**Cause** Only other content counted as a later change of the video.

**Fix** The title is omitted while it has a file that `--public` selects and that may have been hidden in the stored video.

**Test** `TestHides/ChangedSource` and `TestHides/SecondID` in `test/operations`.

**Cost** Such a title needs other patterns, the file's exclusion or `--reimport`. With `--public` and without `--reimport`, the import retries while the stored video's files cannot be listed.
