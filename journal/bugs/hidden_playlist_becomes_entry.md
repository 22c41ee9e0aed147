# hidden_playlist_becomes_entry

**Found by** a model-run check of the media fixes.

**Symptom.** A package with `hls/master.m3u8` and `.trash/master.m3u8` served the second to viewers.

**Cause.** The fix of [hidden_directory_becomes_part](hidden_directory_becomes_part.md) covered only titles.

**Fix.** Only the playlists and MPDs in the fewest hidden directories can be an entry.

**Test.** `TestPlaylistInHiddenDirectoryIsNoEntry`.

**Cost.** None. A stored package keeps its entry.

**What failed.** Nothing.
