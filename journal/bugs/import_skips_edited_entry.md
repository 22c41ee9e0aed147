# import_skips_edited_entry

**Found by** the black-box check of the clients and connectors.

**Symptom** A plan's corrected `entry` was reported as `skipped`.

**Cause** Only the SHA-256 was compared.

**Fix** The receipt has the entry, and later imports keep it. With an entry or a reimport, the served playlists are compared, and a difference needs `--replace`.

**Test** `TestImportKeepsTakedownsAndWholeVideos/entry`.

**Cost** A line with an entry whose receipt is of v0.8.0 is downloaded once more.
