# subset_playlist_becomes_entry

**Found by** a model-run check of the media fixes.

**Symptom** A package with `master.m3u8`, and a `low.m3u8` that lists some of its variants, played only those.

**Cause** At the same depth, the first multivariant playlist by name was the entry.

**Fix** In a new upload, that playlist yields to a `master.m3u8` in its directory that lists all its variants and more, and no missing file. A conversion keeps the old rule.

**Test** `TestMasterPlaylistPrecedesASubsetOfItsVariants` in `internal/format/media`.

**Cost** Uploading such a package again makes the further variants reachable. It is refused if one of them is invalid, or while a node of v0.4.0 remains. A gateway of v0.6.0 still chooses `low.m3u8`.

**What failed** Rejected without a trial: preferring a superset of any name, which would publish the variants of a `premium.m3u8` beside `master.m3u8`.
