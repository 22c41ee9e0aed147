# skipped_import_publishes_hidden_file_of_alias

**Found by** a model-run check of the fix for [import_stores_hidden_file_again](import_stores_hidden_file_again.md).

**Symptom.** A run without `--public` stored a title under its second ID. The next run with `--public` published a file there that was hidden under the first.

**Cause.** Only the creation of a video checked its other IDs.

**Fix.** A skipped title checks them too before it publishes, and otherwise prints the file's name.

**Test.** `TestSkippedImportPublishesNoFileThatIsHiddenUnderItsOtherID`.

**Cost.** A run with new patterns reads the playlists again, and lists the files of each other ID.
