# upload_skips_other_interpretation

**Found by** a model-run tester of the clients.

**Symptom** An upload that corrected `--entry` or `--segment-bytes` by omitting it was skipped.

**Cause** A record has neither.

**Fix** A skip compares the video's settings. With a derived ID, a difference needs `--replace`.

**Test** `TestImportKeepsTakedownsAndWholeVideos/interpreted`.

**Cost** The command parses a package before it skips it.
