# import_replaces_other_playlists_video

**Found by** a model-run check of the clients.

**Symptom.** `show/ep1.m3u8` left the bucket and `show/ep2.m3u8` arrived. `import --replace` overwrote the first episode's video.

**Cause.** A directory's only playlist is named after the directory, so both receipts had one source.

**Fix.** A receipt records the names of the entry playlists. Two sources are the same only if they share one. Generic names such as `master.m3u8` stand for their directory, so repackaging is still a replacement. A receipt of v0.6.0 has no names, which the first fix left open: the stored archive must then contain one of the entry playlists.

**Test.** `TestAccess/Import/OtherPlaylist`, `TestOldReceiptAllowsOnlyTheStoredPlaylistToReplaceAVideo`.

**Cost.** The first run after the upgrade reads all playlists again, to complete the receipts of v0.6.0. Until it has run, a replacement downloads the stored video up to its playlist, which needs the scope `download`, and a renamed entry needs `--reimport`.
