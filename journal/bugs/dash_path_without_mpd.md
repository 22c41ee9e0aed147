# dash_path_without_mpd

**Found by** a model-run check of the media formats.

**Symptom.** A record had a `dash_path` that returned 404.

**Cause.** `HasMPD` assumed that playlists outside the manifest are suitable.

**Fix.** An upload renders the MPD once. A failure is stored as a warning with a fixed prefix, which `HasMPD` reads, so the manifest format is unchanged.

**Test.** `TestMPDIsNotOfferedForAPlaylistOutsideTheManifest`.

**Cost.** One rendering for each upload of a package.

**Limits.** A package that an earlier release stored keeps its `dash_path` until it is uploaded again.
