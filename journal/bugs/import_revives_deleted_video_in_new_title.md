# import_revives_deleted_video_in_new_title

Open. Seen once, without a control run. No fix was tried, and it has no test.

**Found by** a model-run check of the clients.

**Symptom.** `import` exits 0 and stores a deleted video's bytes under a new ID if a new `master.m3u8` refers to its playlist, or if a `--parts` root gains its first subdirectory or loses its last.

**Cause.** By reading: `checkFormerPackages` misses the former IDs of members, and receipts of single files lack member hashes.
