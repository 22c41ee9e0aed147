# file_link_exposes_referenced_key

**Found by** a model-run check of suspected causes.

**Symptom** Publishing a poster gave the package's encryption key a link without expiry, which no hide removed.

**Cause** Generated patterns name whole directories, and a file link accepted any file that they selected.

**Fix** A referenced file has a link only if a pattern is its exact path, and hides cover such files. This also applies to stored patterns.

**Test** `TestHides/ReferencedKey` in `test/operations`.

**Cost** A link to a referenced image that only a directory or wildcard selects gets 404. The first file link of a version reads its playlists.
