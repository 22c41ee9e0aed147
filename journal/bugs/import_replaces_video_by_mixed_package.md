# import_replaces_video_by_mixed_package

**Found by** the black-box check of the clients and connectors.

**Symptom** While an encoder overwrote a package in place, `import --replace` stored segments of two cuts.

**Cause** Only a first import checked whether a package is being written.

**Fix** A replacement needs a review if some served media files were overwritten since the last import and others were not. It also waits for a quiet directory. The receipt has the bucket's own time of that import; a reimport without one uses the video's upload time.

**Test** `TestImportKeepsTakedownsAndWholeVideos/mixed`.

**Cost** A corrected segment or one new part needs `--complete`. A recent replacement waits up to 10 s.

**What failed** Comparing a segment's time with its playlist's was rejected: a copy in the order of names writes `index.m3u8` before `index0.ts`. For overwritten playlists, see [the variants](import_replaces_video_by_mixed_package_variants.md).

## A rendition that is exchanged under a new name

**Fix** A replacement also needs a review if it has new and old media files, and lacks a playlist or a series of segments that the last import had. An added rendition removes none.

**Test** `TestImportKeepsTakedownsAndWholeVideos/exchanged`, which failed without it.

**Cost** Exchanging one rendition or part on purpose needs `--complete`.

**What failed** The first version also counted the files that remain without a reference. The receipt does not tell which were served, so a stale segment made an added rendition fail in `TestImportKeepsTakedownsAndWholeVideos/mixed`.

**Still open** if the writer has only added files so far. The bucket then equals one with an added rendition of the imported cut, apart from the pictures. `TestAddedRenditionOfAnotherCutIsRecognized` is the expected failure.
