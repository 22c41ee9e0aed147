# import_publishes_hidden_file_of_retained_version

**Found by** a model-run check of the clients.

**Symptom.** A poster left the bucket, and `import --replace --public '*.jpg'` stored the title without it. When the poster returned, the next import published it, although it had been hidden before or after its removal.

**Cause.** A hide is recorded only in the versions that have the file, and `import` can list only the current version's files.

**Fix.** None. It needs a record of hidden names that outlasts a video's versions, and thus a new format. Hide the file again, or keep it out with `--exclude`.

**Test.** `TestImportKeepsTheHideOfAFileThatWasRemovedAndRestored` is the expected failure.

**Wrong guess.** Such a hide keeps the current version's revision, but a new revision would stop only an import that is under way.

## The deny list

**Fix.** No upload changes the [one list for each ID](../deny-list.md). A hide of v0.7.0 whose file the current version lacks is not on it, and must be repeated.

**Test.** `TestHides/RestoredFile` replaces the expected failure.
