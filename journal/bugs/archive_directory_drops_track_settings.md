# archive_directory_drops_track_settings

**Found by** a model-run black-box check of the clients.

**Symptom** A title from `tar cf film.tar film/` ignored its `vodstore-tracks.json`.

**Cause** Parts were taken from any directory, and the settings only from the root.

**Fix** Without that file at the root, the one in a subdirectory applies, with paths relative to its directory. Several get 422. An edit moves it to the root.
A stored title that has ignored the file keeps it as an ordinary one.

**Test** `TestSettingsInASubdirectoryApply`, `TestEditKeepsTheSettingsOfASubdirectory`.

**Cost** An invalid file in a subdirectory now refuses the upload. The restore of an export applies a valid one that v0.8.0 had ignored.
