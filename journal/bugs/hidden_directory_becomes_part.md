# hidden_directory_becomes_part

**Found by** a model-run check of the clients and media formats.

**Symptom.** `.stversions/film~1.mp4` in a tar archive was served as a rendition.

**Cause.** Only the last segment of a path was tested for a leading dot.

**Fix.** An upload takes only the files in the fewest hidden directories as parts, so an archive whose root is hidden still works. A playlist in more hidden directories than the parts does not make the archive a package. An edit takes its parts from the stored manifest.

**Test.** `TestFileInHiddenDirectoryIsNoPart`, `TestPlaylistInHiddenDirectoryDoesNotReplaceTheParts`.

**Cost.** A stored title keeps such a part until it is removed.

**What failed.** The first fix missed playlists: `.trash/draft.m3u8` was served instead of `film.mp4`.
