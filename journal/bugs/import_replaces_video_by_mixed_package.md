# import_replaces_video_by_mixed_package

**Found by** the black-box check of the clients and connectors.

**Symptom** While an encoder overwrote a package in place, `import --replace` stored segments of two cuts.

**Cause** Only a first import checked whether a package is being written.

**Fix** A replacement needs a review if some served media files were overwritten since the last import and others were not. It also waits for a quiet directory. The receipt has the bucket's own time of that import; a reimport without one uses the video's upload time.

**Test** `TestImportKeepsTakedownsAndWholeVideos/mixed`.

**Cost** A corrected segment or one new part needs `--complete`. A recent replacement waits up to 10 s.

**What failed** Comparing a segment's time with its playlist's was rejected: a copy in the order of names writes `index.m3u8` before `index0.ts`. For overwritten playlists, see [the variants](import_replaces_video_by_mixed_package_variants.md).
