# import_mixes_segments_with_earlier_receipt

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** With a work directory of v0.8.0, the first `import --replace` stored a partly overwritten DASH package.

**Cause.** A receipt of v0.8.0 has no key of a segment series, so overwritten segments passed for an added rendition.

**Fix.** If the receipt lacks an unchanged media file, every later one counts as overwritten.

**Test.** `TestOverwriteIsRecognizedWithoutKeysOfSegments` in `internal/cli/discovery`.

**Cost.** With such a receipt, an added rendition needs `--complete` too.

**What failed.** Nothing.
