# conversion_publishes_hidden_files

**Found by** a model-run check of media formats.

**Symptom** Converting a package of v0.4.0 served an MPD and its segments, which had been hidden.

**Cause** The conversion parsed the archive as a new upload, which adopts an MPD beside the playlist.

**Fix** No file that the origin left unreferenced can become an entry of the conversion.

**Test** `TestReopenedPackageIgnoresUnreferencedEntries` in `internal/format/media`.

**Cost** Serving that MPD takes a new upload. Packages that were already converted keep serving theirs.
