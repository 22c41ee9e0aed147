# import_replaces_video_by_mixed_package_variants

**Found by** a model-run tester of this round's S3 and import changes.

**Symptom** After a writer had stopped, `import --replace` stored a new playlist over the old segments, or a ladder with one rendition of a new cut under new segment names.

**Cause** The fix of [import_replaces_video_by_mixed_package](import_replaces_video_by_mixed_package.md) counted only overwritten media files.

**Fix** An overwritten media playlist of video or audio counts too, and so does an MPD that references no new file.

**Test** `TestImportKeepsTakedownsAndWholeVideos/playlist`, `TestPartlyOverwrittenPackageIsRecognized`.

**Cost** An edit of such a playlist or MPD needs `--complete`. Overwritten playlists are read once more.

**What failed** A multivariant playlist or MPD that references new files and old ones cannot be told from an added rendition.
