# import_replaces_other_playlists_video

**Found by** a model-run check of the clients.

**Symptom.** `show/ep1.m3u8` left the bucket and `show/ep2.m3u8` arrived. `import --replace` overwrote the first episode's video.

**Cause.** A directory's only playlist is named after the directory, so both receipts had one source.

**Fix.** A receipt records the names of the entry playlists. Two sources are the same only if they share one. Generic names such as `master.m3u8` stand for their directory, so repackaging is still a replacement.

**Test.** `TestAccess/Import/OtherPlaylist`.

**Cost.** The first run after the upgrade reads all playlists again, to complete the receipts of v0.6.0. Until it has run, or without the work directory, the earlier playlist is unknown.
